# `group add` under a forced catalog erased voters of the group that it had lost

- **Found by** a model that tested [the previous fix](reissued-replica-ids-erase-group.md).
- **Symptom.** A catalog that was forced below version 3 had lost group 2, and issued its replica IDs again. After `group add`, two of its voters erased their data.
- **Cause.** The new group got the ID 2, so its report counted as the lost group's report without those voters.
- **Fix.** Such a catalog adds no group until the step to version 3, from which it skips group IDs. No log entry changes.
- **Test.** `TestForcedCatalogAddsGroupsOnlyFromVersion3`.
- **Cost.** Such a cluster must finish its upgrade first.
- **What remains.** A group ID that release 0.1.0 has already issued again has the same effect, by the code. No fix was tried.
