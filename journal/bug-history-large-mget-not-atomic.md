# An MGET of over 128 keys returned half of an MSET

- **Found by** a model that checked clients' histories. The manual had it as a limit.
- **Symptom.** A fifth of the `MGET`s of 129 keys showed two keys of one `MSET` with different values.
- **Cause.** Past the limits of a transaction, 128 keys or 4 MiB, `MGET`, `EXISTS` and `TOUCH` read each key by itself.
- **Fix.** `largeRead` reads all keys, takes shared locks on the absent ones and on those that have changed, and afterwards checks
  the revisions of the others. Its third attempt locks all keys. The locks are the prepares of an ordinary transaction. That has
  no commit record, so neither the log format nor a group's limits change, and its empty commit proves that no leader has ended a
  lock. Keys that expire together are absent together.
- **Tried.** On paper only. Two reads without locks miss a key that is renamed back and forth, and never agree under steady
  writes. Watches on the absent keys would evict those of `WATCH`. Locks on all keys from the start cost two log operations for
  each key of every read.
- **Open.** [More keys than can be locked](bug-redis-mget-beyond-locks-not-atomic.md), and [a large
  `DEL`](bug-redis-large-del-not-atomic.md).
- **Test.** `TestLargeRead`. Its first case runs beside `MSET`, and the others place a write, an expiry or the end of a lock
  between two steps.
- **Cost.** Medians of eight `MGET`s on four cores of a busy machine, before and after: 1,000 present keys 5 and 7 ms, 1,000
  absent keys 4 and 17 ms, 8,000 absent keys 27 and 131 ms, 8,000 keys under writes 51 and 185 ms. A writer of a locked key waited
  up to 350 ms in the last cases. The read needs about 400 bytes of the budget for each key.
