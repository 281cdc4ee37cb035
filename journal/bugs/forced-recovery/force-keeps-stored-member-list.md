# A stored list of members outlived a force

- **Found by** testing whether the [stored list](../../design/old-copies.md#the-list-survives-a-restart) is stale after a forced recovery. After one of the catalog alone it is not.
- **Symptom** (simulated). A member has stored that the catalog retired a voter. The catalog is forced, and so is the group, from a log before that replacement and with all of its
  old members. The group regains its voters, loses power before the recovery, and elects no leader, for which the recovery waits. No data is lost.
- **Cause.** A list had no effect only while the configuration was forced, which ends with the second voter. A forced catalog replaces no list.
- **Fix.** The forced configuration names, as abandoned, the replicas that such a list names and the log lacks. A list that names one has no effect.
- **A wrong first fix** counted them as removed. The catalog then had such a replica erase its data, which may be the only copy of later writes,
  although the force had not asked it and it may have been running. It now stops and keeps its files, as a replica that no log lists.
- **A second cause.** The recovery did not ask the retired voter, so it waited if that one led. It now asks each replica of a group that still exists.
- **Rejected** by reasoning: clearing the stored list while the configuration is forced. A node polls its status, and can miss that period.
- **Tests.** `TestForceOutdatesStoredListOfMembers` fails without the fix. `TestGroupServesWithoutTheCatalogAfterItsForcedRecovery` passed before.
