# A read of more keys than could be locked had no single instant

- **Found by** the model that made [large reads atomic](history-large-mget-not-atomic.md).
- **Symptom.** An `MGET` of 20,000 keys, all of which others kept writing, returned halves of `MSET`s: 5 to 11 in each reply.
- **Cause.** A read could lock 2.5 MiB, at 192 bytes and twice its length for each key. A longer one returned what it had after three
  attempts. It also accepted absent keys that had neither a lock nor a `wire.Absence`.
- **Fix.** A read without an instant gets `ERR not applied`. Its locks are a [bulk transaction](redis-large-del-not-atomic.md), so
  the write role can lock all keys of any command. The read role keeps its 2.5 MiB. It locks the keys that have changed, reads them
  again if they are too many, and goes on until its timeout.
- **Tried.** Locking only the keys that have changed. That makes a read of 65,000 keys atomic beside a few busy ones, but not when
  each attempt finds others changed.
- **Tests.** `TestLargeRead/writes_among_too_many` and `/no_instant`. On real processes, 45 of 48 such `MGET`s of 20,000 and 65,535
  keys succeeded, three timed out, and none had half of an `MSET`.
- **Cost.** Beside writers, 65,535 keys take 1.0 s instead of 0.75 s, and a writer waits up to 0.9 s instead of 20 ms (four cores of a
  busy host). Such a read fails where locking takes over 875 ms, and for the read role. In the slowest of four runs, one write timed out.
