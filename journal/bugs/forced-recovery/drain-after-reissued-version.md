# A drain erased a range whose version a forced catalog had issued again

- **Found by** a model that tested the catalog on real processes.
- **Symptom.** Under release 0.1.0, a forced recovery of the catalog lost a move, and later splits issued its versions again. After the upgrade, `group drain` of the target erased the only copy.
- **Cause.** The guard of a drain compared only route versions, which [proves nothing in such a catalog](../upgrades/upgrade-deletes-range.md).
- **Fix.** Each report says whether the group stores any span. Such a catalog drains or removes a group without routes only once that has reported none. No log entry changes.
- **Cost.** Such a catalog cannot remove an empty group that has not reported to its current leader. It logs a warning for each refused removal, until the drain is cancelled. Other clusters are unaffected.
- **Test.** `TestDrainErasesNoRangeWhoseVersionWasIssuedAgain`.
