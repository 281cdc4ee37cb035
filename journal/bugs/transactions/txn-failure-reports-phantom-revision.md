# Bug: txn-failure-reports-phantom-revision

- **Found by:** a model that tested transactions.
- **Symptom:** A failure reported a revision that the next write got too.
- **Cause:** The counter advanced only on success.
- **Fix:** It also advances when a step fails.
- **Test:** `TestRevisionOfAFailedStepIsNotUsedAgain`.
- **Cost:** Applies from cluster version 3.
