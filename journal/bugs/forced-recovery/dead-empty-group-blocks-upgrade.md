# Under a forced catalog, a dead group without routes blocks the upgrade (open)

- **Found by** a model that tested [the fix that caused it](drain-before-step-erases-range.md), in 3 of 3 runs on real processes.
- **Symptom.** The catalog was once forced below cluster version 3, and an active group without routes has lost all its machines. Every other node is upgraded, but the version
  stays at 2, and `group drain` and `group add` answer "finish the upgrade". No data is lost.
- **Cause.** `raiseClusterVersion` waits for every member, and `checkGroupChange` refuses the drain until version 3. It exempts only a group that has never served.
- **Not fixed.** The refusal stays: such a catalog may have lost a move to a group that seems to have no routes, and that drain erased the only copy of a range. No narrower rule was tried.
- **Workaround** (one run). Start empty nodes with the lost names and addresses, run `node force-recover GROUP --accept-data-loss`, and drain the group.
- **Test.** `TestDeadGroupWithoutRoutesDoesNotBlockTheUpgrade` is expected to fail. The version rises if the catalog was never forced.
