# Repairs still deleted or emptied a range whose move a forced catalog had lost

- **Found by** a model that reviewed [the earlier fix](../upgrades/upgrade-deletes-range.md), with a search of the real transitions. It was not run on real processes.
- **Symptom.** A catalog that was forced below cluster version 3 lost a move. After the upgrade, a group that had once been forced itself could delete the only copy of
  a key, end an import whose source still had the data, or own a range without its values.
- **Causes.**
  1. A move with a reissued generation counted as a proof. Its source reports it as finished, because it has finished the lost move of that generation.
  2. Four repairs needed no proof: the end of an import, the taking of a span that the catalog moves from the group, the taking of a prepared, importing or forgotten
     span, and the deletion of a released copy.
- **Fix.** Such a catalog sends only moves from after the upgrade, and those repairs need one too. No log entry changes, and other clusters are unaffected.
- **Tried.** Trusting earlier moves of a strictly higher generation. The search still found a deletion, and the random model a real loss that was not repaired.
- **Tests.** `TestNoRepairUndoesAMoveThatTheCatalogHasLost` and `TestMoveWithAReissuedVersionProvesNoArrival` fail without the fix. The search also passes with
  `-reissued-changes 4` (2.4 million histories). It delivers messages in one order, supersedes no handoff, and its groups lose no entry.
  `TestHistoryProvesEveryMoveThatAForcedGroupHasLost` shows that real losses are still repaired (5,000 random histories).
- **Cost.** In such a cluster, a lost move from before the upgrade, or before a later forced recovery of the catalog, stays unrepaired as in release 0.1.0. Before,
  it was repaired until the next route change.
