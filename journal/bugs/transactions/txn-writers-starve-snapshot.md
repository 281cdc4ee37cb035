# Bug: txn-writers-starve-snapshot

- **Found by:** a model that tested transactions.
- **Symptom:** A snapshot of 100 keys timed out beside their writers.
- **Cause:** See [the starved writer](txn-readers-starve-writer.md).
- **Fix:** A read keeps its claim until it has run.
- **Test:** `TestOverlappingLocksDoNotStarveATransactionOnSeveralKeys`.
- **Cost:** As there.
