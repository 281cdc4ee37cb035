# The commands of a discarded MULTI applied singly

- **Found by** a model that reviewed the gateway.
- **Symptom.** While memory was short, a `MULTI` that arrived in two segments was refused, and the writes after it applied despite
  a `WATCH`.
- **Cause.** The test for a large incomplete command used the capacity of the buffer, which an earlier command had grown.
- **Fix.** It uses the size of the command. A `MULTI` that is [discarded](review-discarded-watch-commits.md) anyway opens an
  aborted transaction.
- **Test.** `TestSmallIncompleteCommandIsNotDiscarded`.
- **Cost.** None.
