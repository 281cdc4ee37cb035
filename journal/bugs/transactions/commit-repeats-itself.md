# Bug: commit-repeats-itself

- **Found by:** a model that read the code.
- **Symptom:** Never seen on a cluster.
- **Cause:** A commit that missed its session would find its own idempotency record, and its coordinator would discard the
  intents.
- **Fix:** An attempt with a commit record is no repeat.
- **Test:** `TestCommittedAttemptIsNoRepeatOfItself`.
- **Cost:** Applies from cluster version 3.
