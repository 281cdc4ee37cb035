# Bug: txn-expire-refused-within-limits

- **Found by:** a model that tested transactions.
- **Symptom:** Renewing large values failed with a false reason.
- **Cause:** An undocumented limit of 8 MiB of copied values.
- **Fix:** It is documented, and reported as `ErrInvalidArgument`.
- **Test:** `TestTooLargeRewriteIsInvalid`.
- **Cost:** Applies from cluster version 3.
