# Bug: txn-dead-client-locks-outlast

- **Found by:** a model that tested transactions.
- **Symptom:** An unrelated group's outage kept locks for 5 to 10 s.
- **Cause:** Its resolves filled one common limit.
- **Fix:** The limit is for each poll, and first attempts go first.
- **Test:** `TestIntentsOfAnUnavailableGroupDelayNoOther`.
- **Cost:** More unanswered resolves, within the client's 16 MiB.
