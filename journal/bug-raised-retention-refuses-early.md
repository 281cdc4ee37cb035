# A raised retention refused first attempts within both retentions

- **Found by** a model that checked recorded histories.
- **Symptom.** After a change from 10 s to 1 h, new writes with a first attempt 8 s earlier got `ErrRetentionExceeded`.
- **Cause.** Records from before the change kept the short retention. An age omits up to 30 s, so an attempt from the 30 s after the change could be one of theirs.
- **Fix.** From cluster version 3 on, the change extends the live records to the new retention. The margin of 30 s is unchanged.
- **Test.** `TestRaisedRetentionAppliesToLiveRecords`. `TestIdempotencyRecordsMatchModel` requires that no repeat with an age applies.
- **Cost.** The live records, about 11 buckets, stay for the new retention.
- **What remains.** The directory lacks the write times of restored records and of those of format version 1. So within the former retention plus 30 s of a restore or
  of the upgrade, a change behaves as before. So does a change that soon after a group got its first route before its first settings.
