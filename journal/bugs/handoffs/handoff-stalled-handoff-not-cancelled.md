# A stalled handoff was not cancelled while its target imported any other route

- **Found by** a model that tested handoffs.
- **Symptom.** A move whose target could not reach its source was cancelled after 58 s instead of 10, once an unrelated import had ended.
- **Cause.** Any progress of any handoff to the target, including imported bytes, postponed the cancellation. That was meant for the
  queue of a bulk change.
- **Fix.** Only a Release from the same source to the same target postpones it, because an unreleased handoff waits for nothing else.
- **Test.** `TestStalledHandoffIsCancelledWhileItsTargetReceivesOtherRoutes`.
- **Cost.** None measured.
