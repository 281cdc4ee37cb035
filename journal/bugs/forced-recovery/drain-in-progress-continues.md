# A drain in progress continues under a forced catalog below version 3 (open)

- **Found by** a model that tested [the refusal of such drains](drain-before-step-erases-range.md).
- **Symptom.** A group that was draining before the catalog's forced recovery still moves its routes, and so issues lost route versions again without any command. The move stalls
  if its target is ahead of the catalog. Once the group is empty, its removal is refused until cluster version 3: the leader logs 10 warnings per second, and `status` shows none.
  Every backup in those runs had all keys.
- **Cause.** `checkGroupChange` refuses the states `DRAINING` and `REMOVED`, but no `ChangeRoutes`. `drainGroups` proposes the moves, and then the removal in every round.
- **Not fixed.** No fix was tried. `drainGroups` could wait while `hasUnrecordedRecovery` is true, with a warning in `status`.
- **Tests.** `TestForcedCatalogBelowVersion3SuspendsADrainInProgress` and `TestRefusedRemovalOfADrainedGroupIsNotLoggedRepeatedly` are expected to fail.
