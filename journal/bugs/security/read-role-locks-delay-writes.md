# Bug: read-role-locks-delay-writes

- **Found by:** a model that read the code.
- **Symptom:** A reader's shared locks delay writes: for a round or two, and for about half a second if it abandons them.
- **Cause:** A snapshot across groups needs locks, because a group keeps one version of a key.
- **Fix:** Open, with a test that is expected to fail. Only their room is separate now, so they cannot fill the writers' table.
- **Failed attempt:** If a write removed a reader's lock, the read would have to start again whenever one of its keys changed. We ran that
  rule, as reads that never lock, in `TestContendedLocksCauseNoDeadlockOrStarvation`. The slowest read of a median seed took 486 ms instead
  of about 100 ms, and in one of 16 seeds a read timed out. So writers would starve readers. A client of release 0.1.0 would also not
  notice its lost lock, and would return a wrong snapshot. A fix needs several versions of each key, which was not tried.
- **Narrowed:** A read of over 128 keys [takes no locks](../../design/large-reads.md) on a fast network.
- **Test:** `TestLockOfAReaderDelaysNoWrite`.
- **Cost:** Up to 3 MiB of state.
