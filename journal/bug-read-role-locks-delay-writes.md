# Bug: read-role-locks-delay-writes

- **Found by:** a model that read the code.
- **Symptom:** A reader's shared locks delay writes.
- **Cause:** A snapshot across groups needs locks, and a reader may abandon them.
- **Fix:** Open, with a test that is expected to fail. Only their room is separate now, so they cannot fill the writers' table.
- **Test:** `TestLockOfAReaderDelaysNoWrite`.
- **Cost:** Up to 3 MiB of state.
