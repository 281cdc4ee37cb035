# A backup is stale after the catalog and the source have lost a move to a new group (open)
- **Found by** a model that fixed `recovery-forced-catalog-and-group-no-backup`, in the simulation.
- **Symptom.** The backup succeeds with the source's old copy, although the new group has later writes.
- **Cause.** The forced catalog has lost the group's creation, and the forced source its Release. Neither the status nor any pin names the group.
- **Attempt.** Requiring a pin of every listed group does not reach it. The catalog would have to report the nodes that it refuses, and even that misses a group that is down.
- **Test.** `TestBackupAfterTheCatalogAndTheSourceHaveLostAMoveToANewGroup`, an expected failure.
