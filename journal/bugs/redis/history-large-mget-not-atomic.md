# An MGET of over 128 keys returned half of an MSET

- **Found by** a model that checked clients' histories. The manual had it as a limit.
- **Symptom.** A fifth of the `MGET`s of 129 keys showed two keys of one `MSET` with different values.
- **Cause.** Past the limits of a transaction, 128 keys or 4 MiB, `MGET`, `EXISTS` and `TOUCH` read each key by itself.
- **Fix.** `largeRead` reads all keys, and then checks their revisions. The next attempt takes shared locks on those that have
  changed, and the third on all. The locks are the prepares of an ordinary transaction. That has no commit record, so neither the
  log format nor a group's limits change, and its empty commit proves that no leader has ended a lock. Keys that expire together
  are absent together.
- **Tried.** [Locks on all absent keys](clients-large-mget-of-absent-keys-fails.md). On paper: two plain reads miss a key that
  is renamed back and forth, and never agree under steady writes; watches on the absent keys would evict those of `WATCH`.
- **Fixed later.** [More keys than can be locked](redis-mget-beyond-locks-not-atomic.md), and [a large
  `DEL`](redis-large-del-not-atomic.md).
- **Test.** `TestLargeRead`. One case runs beside `MSET`, and the others place a write, an expiry or the end of a lock between two
  steps.
- **Cost.** Medians of eight `MGET`s on four cores of a busy machine, before and after: 1,000 keys 5 and 7 ms, 8,000 keys 28 and
  38 ms, 8,000 keys under writes 51 and 185 ms. A writer of a locked key waited up to 350 ms. Beside 16 such readers of 2,000
  keys, writers waited up to 1.25 s and made a seventeenth of their writes. The read needs about 400 bytes of the
  budget for each key.
