# A forced group keeps a range whose lost move the catalog cannot prove

- **Found by** the models that fixed [deletions at the upgrade](../upgrades/upgrade-deletes-range.md) and [by repairs](repair-trusts-reissued-move.md), as the cost of those fixes.
- **Symptom.** The catalog was once forced below cluster version 3. A group's forced recovery then loses a move. The source owns its old copy beside the target, or the target
  lacks the range, as in release 0.1.0.
- **Cause.** Under such a catalog, a repair needs the move as its proof. There is none for a move from before the upgrade or the catalog's latest forced recovery, nor for
  one that has left the history or precedes its newest 1 MiB of moves.
- **Not fixed.** Repairs without that proof deleted the only copy of a range. The two entries above have the attempts.
- **Test.** `TestForcedGroupFollowsAnExpiredMoveOfACatalogThatWasForcedBeforeTheUpgrade` is expected to fail. The same move is repaired if the catalog was never forced.
- **Closed by** the [recovery from the groups' logs](../../design/forced-recovery.md), which replaces the repairs and that test. A plan reads no history (`TestForcedSourceLosesAMoveThatPrecedesAnEarlierRecovery`).
