# A drain erased a group whose activation a forced catalog had lost

- **Found by** a model that tested [the guard of drains](drain-before-step-erases-range.md).
- **Symptom.** After `force-recover catalog`, `status` showed a stopped group with 100 keys as `creating`. `group drain` removed it, and its nodes erased the keys.
- **Cause.** The guards took `creating` as proof that a group has never served.
- **Fix.** The catalog removes no such group if it precedes the latest forced recovery. No log entry changes.
- **Test.** `TestForcedCatalogRemovesNoGroupWhoseActivationItMayHaveLost`.
- **Cost.** The group stays listed until its nodes run.
