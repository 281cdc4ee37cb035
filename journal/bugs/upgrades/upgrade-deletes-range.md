# The upgrade deleted a range whose move a forced catalog had lost

- **Found by** a model that tested the operator's tools.
- **Symptom.** Under release 0.1.0, a forced recovery of the catalog lost a move to a group that had once been forced itself. Later changes issued the lost version again.
  Seconds after the step to cluster version 3, the group deleted the only copy of the range.
- **Cause.** A forced group follows the catalog unless its own route version is higher. That test fails once a catalog has issued a version twice.
- **Fix.** The [step to version 3](../forced-recovery/forced-catalog-before-step.md) marks such a catalog for good. It then sends a forced group the moves of that group from its history.
  The group deletes a span only if one of them has taken it away. The same mistake was in two more places, which need that proof too: the source took the span
  back without its data, and a repeated move made the target delete its copy.
- **Rejected on paper.** No repair under such a catalog: a group that has really lost a move would serve its old copy. Comparing the span's generation with that of the
  catalog's route: any later cut of that route defeats it.
- **Tests.** `TestUpgradeUndoesNoMoveThatAForcedCatalogHasLost` and `TestRepeatedMoveDeletesNoSpanThatTheCatalogMayHaveLost` fail without the fix.
  `TestForcedGroupFollowsAMoveOfACatalogThatWasForcedBeforeTheUpgrade` shows that real losses are still repaired. The case on real processes passes.
- **Cost.** In such a cluster, a forced group does not repair a lost move that has left the history, or precedes its newest 1 MiB of moves. It keeps serving its old copy,
  or lacks the range, as in release 0.1.0. Other clusters are unaffected.
