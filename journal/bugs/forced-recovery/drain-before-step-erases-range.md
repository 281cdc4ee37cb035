# Before the step to version 3, a drain erased a range that a forced catalog had lost

- **Found by** a model that tested [the previous fix](drain-after-reissued-version.md).
- **Symptom.** One spare kept the cluster at version 2. `force-recover catalog` lost a move, and `group drain` of its target erased the only copy of the range.
- **Cause.** The guards of a drain read what only the step to version 3 records.
- **Fix.** Until that step, a catalog whose term shows a forced recovery drains and removes no group. No log entry changes.
- **Test.** `TestForcedCatalogBelowVersion3DrainsNoGroup`.
- **Cost.** Such a cluster must finish its upgrade first. A catalog leader that still runs release 0.1.0 has no guard.
