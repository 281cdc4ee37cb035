# A large MGET returned nil for a key that PERSIST had saved

- **Found by** a model that tested the fix for [large reads](history-large-mget-not-atomic.md), which caused it.
- **Symptom.** With one group's time 200 ms behind another's, an `MGET` of 201 keys missed a key that existed throughout.
- **Cause.** A key that was due by the other group's time was polled after its lock had ended, and any new revision counted as its
  expiry.
- **Fix.** It counts as expired only if its group reports the same revision as expired. Any other change starts the attempt again.
- **Tried.** Polling under the lock. That was correct, but the get of an expired key waits for its locks, so each such attempt
  lost 500 ms.
- **Test.** `TestLargeRead/a_key_that_is_saved_from_its_expiry`.
- **Cost.** None.
