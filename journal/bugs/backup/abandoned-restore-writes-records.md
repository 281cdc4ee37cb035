# An abandoned restore still stored idempotency records

- **Found by** a model that tested the operator's tools.
- **Symptom.** A suspended run continued after `restore --abandon`. Writes with the idempotency keys that it then stored were acknowledged, and had no effect.
- **Cause.** Only puts had a fencing token. [Late records](restore-late-bounds.md) are harmless after `--resume`, which stores the same ones, but `--abandon` stores none.
- **Fix.** The request and its log entry carry the run's epoch.
- **Test.** `TestAbandonedRestoreStoresNoIdempotencyRecord`.
- **Cost.** One kind of entry, from cluster version 3, which a restore already needs.
