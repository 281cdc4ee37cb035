# A restored cluster refuses some repeats within its own retention

**A stated limit since 0.3.0.** For a write with a time, the margin is 17 s instead of 30 s; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that read the code, and measured on the idempotency directory alone. It is not fixed.
- **Symptom.** A write states a first attempt that began up to 30 s after the restore's start, and that attempt left no record. It gets
  `ErrRetentionExceeded` from about the backup's retention on, although the new cluster's is longer. Nothing changes, and nothing applies twice.
  With a retention of 10 minutes, the lowest refused ages were 0.55 s, 51 s and 537 s for backups with 1 s, 1 minute and 10 minutes.
  A first attempt 31 s after the start was never refused within the retention.
- **Cause.** An age omits up to 30 s in sockets and queues, so the group cannot tell such an attempt from one in the old cluster, whose record
  has expired.
- **Considered.** The session's birth bounds that delay more tightly, and the backup's instant precedes the restore's start. But the first
  rests on the client's estimate of the cluster time, and the second on the clocks of two clusters. An error in either would turn a safe refusal
  into a duplicate, so neither was written.
- **Why no narrower margin is safe.** In one history an attempt applies in the old cluster 5 s before the restore starts, and its repeat waits 20 s in a
  socket. In another it is lost 15 s after the start, and its repeat does not wait. Once the record has expired, the group has the same state
  and receives the same age in both. The first must be refused. A [trial without the margin](../idempotency/raised-retention-refuses-early.md) ended the refusal, and applied repeats twice in two other tests.
- **What would fix it.** The new cluster would keep every record of the backup for its own retention, as a
  [raised retention](../idempotency/raised-retention-refuses-early.md) does. It cannot select the live ones, because that compares the clocks of two clusters.
  But an expired record of an old backup would then answer a new write that reuses its key. That needs a second kind of record, which
  only attempts from before the restore read. It was not built: an error in it is a wrong answer, and the bug is a safe refusal.
- **Test.** `TestFirstAttemptJustAfterARestoreHasTheNewRetention` is expected to fail.
