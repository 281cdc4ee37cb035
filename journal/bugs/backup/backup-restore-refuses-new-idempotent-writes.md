# After a restore, new writes got ErrRetentionExceeded

- **Found by** a model that tested backups.
- **Symptom.** From the expiry of a restored idempotency record until 30 s after the restore, every write with
  `WithFirstAttempt` failed.
- **Cause.** A restored record counted as written at the time of the restore. Its expiry thus seemed to forget writes of
  that time.
- **Fix.** From cluster version 3, a restored record has no write time. The backup's shortest retention, which each
  group gets first, already bounds what may be forgotten.
- **Other attempts.** The first fix derived the write time from the expiry and the shortest possible lifetime. The
  reproduction passed, but an attempt that was over a second old was still refused.
- **Test.** `TestExpiryOfARestoredRecordRefusesNoLaterWrite`.
- **Cost.** None.
