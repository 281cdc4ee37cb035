# Open: a read of more keys than can be locked has no single instant

- **Found by** the model that made [large reads atomic](bug-history-large-mget-not-atomic.md).
- **Symptom.** An `MGET` of 20,000 keys, all of which others kept writing, returned halves of `MSET`s.
- **Cause.** A read may lock 2.5 MiB, at 192 bytes and twice its length for each key. The locks must fit in a group's table, and
  be taken in the 500 ms after which leaders end them: 8,000 took about 100 ms. A longer read returns what it has after three
  attempts, or when its time runs out.
- **Tried.** Locking only the keys that have changed. That makes a read of 65,000 keys atomic beside a few busy ones, but not when
  each attempt finds others changed. Failing the command then would break programs that work today. A complete fix needs reads at
  a past revision, which the store does not keep.
- **Test.** `TestLargeRead/writes_among_too_many`, an expected failure.
