# A restored cluster refuses some repeats within its own retention

- **Found by** a model that read the code, and measured on the idempotency directory alone. It is not fixed.
- **Symptom.** A write states a first attempt that began up to 30 s after the restore's start, and that attempt left no record. It gets
  `ErrRetentionExceeded` from about the backup's retention on, although the new cluster's is longer. Nothing changes, and nothing applies twice.
  With a retention of 10 minutes, the lowest refused ages were 0.55 s, 51 s and 537 s for backups with 1 s, 1 minute and 10 minutes.
  A first attempt 31 s after the start was never refused within the retention.
- **Cause.** An age omits up to 30 s in sockets and queues, so the group cannot tell such an attempt from one in the old cluster, whose record
  has expired. A raised retention has the same margin.
- **Considered.** The session's birth bounds that delay more tightly, and the backup's instant precedes the restore's start. But the first
  rests on the client's estimate of the cluster time, and the second on the clocks of two clusters. An error in either would turn a safe refusal
  into a duplicate, so neither was written.
- **Test.** `TestFirstAttemptJustAfterARestoreHasTheNewRetention` is expected to fail.
