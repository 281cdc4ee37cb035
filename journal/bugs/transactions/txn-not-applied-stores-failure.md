# Bug: txn-not-applied-stores-failure

- **Found by:** a model that tested transactions.
- **Symptom:** A call returned `ErrNotApplied` and later used up its idempotency key.
- **Cause:** The unknown outcome of the commit that stores a failure was reported as not applied.
- **Fix:** It is reported as unknown.
- **Test:** `TestAFailureThatMayBeStoredHasAnUnknownOutcome`.
- **Cost:** None.
