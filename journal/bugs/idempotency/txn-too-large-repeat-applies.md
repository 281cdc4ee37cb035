# Bug: txn-too-large-repeat-applies

- **Found by:** a model that tested transactions.
- **Symptom:** The repeat of a call that failed with `ErrResultTooLarge` applied.
- **Cause:** That outcome was not stored.
- **Fix:** It is stored unless the caller may still raise its limit. One value of exactly 1 MiB now fits.
- **Test:** `TestTooLargeResultIsTheOutcomeOfItsIdempotencyKey`.
- **Cost:** Applies from cluster version 3.
