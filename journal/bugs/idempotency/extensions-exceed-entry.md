# Extensions made a release record larger than a log entry

- **Found by** a model that tested idempotency records. It was a regression of the fix of [moves-drop-extensions](moves-drop-extensions.md).
- **Symptom.** After an outage, 4,200 routes with bounds of 4 KB were merged and moved. The handoff stayed `released` for ever, and no group served the keys.
- **Cause.** A merge keeps the extensions of its routes. Their bounds made a release record of 34 MB, which the target could not propose.
- **Fix.** The source rejects a Release with over 4 MiB of extensions, and keeps serving the span. They end with their records, and a repeated Release succeeds.
- **Test.** `TestReleaseWaitsForOversizedExtensions`.
- **Cost.** For up to about the idempotency retention, such a move times out and is cancelled. The source logs the cause. The
  cancellation used to blame the target, and now names both groups.
