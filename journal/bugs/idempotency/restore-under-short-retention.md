# A repeat applied again after a restore

- **Found by** adding restores to the idempotency model, which had superseded moves and read backups, but never continued from one. 4 of 500 seeds failed (simulated), and none of the first 20.

| Case | Cause | Fix |
| --- | --- | --- |
| The retention had once been under about 7 s, and the restore began within 2 s of a write that stated its time. Its repeat applied again after the record had expired | The horizon reused the steps for ages, whose margin is at most half a retention. Its last step then stayed below the time of the restore | The horizon's steps have a margin of a whole bucket. They are compared only with stated times, so they refuse no new write |
| A backup during a move had a record from groups with different retentions. After the restore a stalled move extended its bucket, but not its request key, which expired and suppressed the fetch | Each pin rounds an extended expiry to its own buckets. The request key then had an expiry that the directory lacked, and only listed buckets are extended | A restore lists the bucket of a request key too |

- **Cost.** None outside a restore.
- **Test.** `TestIdempotencyRecordsMatchModelAcrossRestores` keeps the four seeds. Without the restore's bounds, each of 20 seeds fails.
- **Not modelled.** An interrupted restore, writes during one, and forced recoveries.
