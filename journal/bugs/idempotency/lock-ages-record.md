# A lock hid the idempotency record of a write of one key

- **Found by** a model that tested repeats during outages.
- **Symptom.** `IDEMPOTENT id INCR a` applied. A transaction then locked `a`, and its anchor's group was down for 62 s, with a retention of 20 s.
  41 repeats timed out, and the next applied again. Release 0.1.0 does the same.
- **Cause.** `applyBatch` made a write wait for the lock before `applyIdempotent` read its record. The log time of `a`'s healthy group advanced, so the record expired.
- **Fix.** From cluster version 3, a write or chain passes a lock if each of its operations has a record or states an attempt age beyond the retention, as the
  gateway's lookups do. None of those reads or changes the key. A commit already read its record first.
- **Cost.** One more lookup of the record for each write with an idempotency key that meets a lock. No new state.
- **Test.** `TestRepeatOnALockedKeyIsAnsweredFromClusterVersion3`.
- **Limit.** [A repeat in a chain with other operations](lock-hides-chained-repeat.md) still waits.
