# A backup is stale after the catalog and the source have lost a move to a new group
- **Found by** a model that fixed `recovery-forced-catalog-and-group-no-backup`, in the simulation.
- **Symptom.** The backup succeeds with the source's old copy, although the new group has later writes.
- **Cause.** The forced catalog has lost the group's creation, and the forced source its Release. Neither the status nor any pin names the group.
- **Fix, while a node of that group runs.** A registration names its group, and the status names the groups that the catalog lacks. After both recoveries a backup needs their pins too, and fails on the overlap.
- **No fix is possible while all its nodes are down.** Every running process then has the state that it has if the recoveries lost nothing. To fail here, every backup would have to fail for ever after both recoveries.
- **Tried, and undone.** Only preventing that history escapes the argument: every possible survivor must know of the group. So the catalog refused to create one while any of its members was unreachable. That stopped the test's trigger, but one failed catalog node then blocks every new group, and five fault tests could not add theirs. A survivor that lags, or is restored from a copy, would still lack the group.
- **Cost.** One field in the registration. Such a group without a leader fails every backup until its directories are emptied.
- **Tests.** `TestBackupFailsIfTheCatalogAndTheSourceHaveLostAMoveToANewGroup`, and the expected failure `TestBackupAfterTheCatalogAndTheSourceHaveLostAMoveToANewGroupThatIsDown`.
- **Closed by** the [recovery from the groups' logs](../../design/forced-recovery.md), which replaces the fix and the tests above. A forced group gives no pin, and a lossy plan under a forced catalog needs
  the number of groups from the operator. That supplies what no process knows (`TestRecoveryNeedsTheGroupCountIfAnUnlistedGroupIsDown`). A wrong number is a stated limit.
