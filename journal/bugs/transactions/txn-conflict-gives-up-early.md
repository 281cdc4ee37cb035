# Bug: txn-conflict-gives-up-early

- **Found by:** a model that tested transactions.
- **Symptom:** `ErrTimeout` came up to 512 ms early.
- **Cause:** The backoff's bound was compared with the deadline.
- **Fix:** The backoff shrinks with the time left.
- **Test:** `TestConflictsEndAtTheDeadline`.
- **Cost:** A few more attempts.
