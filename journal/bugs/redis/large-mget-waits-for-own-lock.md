# A large MGET of keys with short TTLs waited for its own lock

- **Found by** a model that tested the commands on over 128 keys.
- **Symptom.** Beside eight writers of `SET key v PX 10`, 10 of 13 `MGET`s of their 500 keys timed out, and the writers stalled for a second
  at a time.
- **Cause.** The read fetched the changed values with plain gets while it held shared locks. Such a lock blocks reads once its key is
  due. So the get of a key that expired after its lock waited until a leader had ended the attempt.
- **Fix.** Those gets are annotated (`MarkLockHolder`). They wait for no shared lock, and return the record even if it has expired. The
  gateway accepts only the revision that its lock has seen, and judges the expiry at the read's instant, as for an unchanged key. No log
  entry changes.
- **Elsewhere.** From the code: a script reads with the ID of its reservation, so its own lock is a conflict, after which it releases
  that. `WATCH` holds no lock. Other transactions get their values from their prepares.
- **Test.** `TestLargeReadDoesNotWaitForItsOwnLock`. The first case now completes about 400 `MGET`s in 15 s, and no command takes 0.5 s.
- **Cost.** None measured. If the replica has already dropped the expired record, the read makes another attempt. A client of the native
  protocol that sets the annotation can read an expired value until it is dropped.
