# A raised retention refused first attempts within both retentions

- **Found by** a model that checked recorded histories.
- **Symptom.** After a change from 10 s to 1 h, new writes with a first attempt 8 s earlier got `ErrRetentionExceeded`.
- **Cause.** Records from before the change kept the short retention. An age omits up to 30 s, so an attempt from the 30 s after the change could be one of theirs.
- **Tried, and undone.** The change extended the live records to the new retention, which ended the refusals. But an idempotency key that was
  reused after the retention of its write then got the old result, where release 0.1.0 applies the new write. That is worse than a refusal.
- **Open.** Noting only the buckets that have records would spare a group without recent idempotent writes. That was not tried.
- **Tests.** `TestRaisedRetentionRefusesNoLaterFirstAttempt` is expected to fail. `TestRecordKeepsTheRetentionOfItsWrite` guards against the undone fix.
