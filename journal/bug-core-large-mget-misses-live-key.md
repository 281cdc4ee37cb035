# A large MGET returned nil for a key that PERSIST had saved

- **Found by** a model that tested the fix for [large reads](bug-history-large-mget-not-atomic.md), which caused it.
- **Symptom.** With one group's time 200 ms behind another's, an `MGET` of 201 keys missed a key that existed throughout.
- **Cause.** A key that was due by the other group's time was polled after its lock had ended, and any new revision counted as its
  expiry.
- **Fix.** It is polled under its lock, where only the expiry changes a revision. After 50 ms the attempt starts again, so that
  writers get their turn.
- **Test.** `TestLargeRead/a_key_that_is_saved_from_its_expiry`.
- **Cost.** While groups differ by over 50 ms, a large read of keys that keep expiring can time out.
