# A restore wrote idempotency records without its rate limit

- **Found by** a model that read the code.
- **Symptom.** `restore --rate-mib` paced only the keys. A backup of a few counters with many idempotency records was
  restored at full speed.
- **Cause.** The writer of puts waited for the limiter, but these records go to the groups in calls of their own.
- **Fix.** Each record waits for the limiter too, as it does in a backup.
- **Test.** `TestRestoreCountsIdempotencyRecordsTowardItsRate`, which fails without the fix.
- **Cost.** Such a restore takes longer under a limit.
