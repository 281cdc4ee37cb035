# A resumed import recreates a key that a client has deleted

- **Found by** the model that [designed the resumption](../../design/resumed-import.md). The guarantees stated it as a limit, although an exact design exists. It is open.
- **Symptom** (simulated). An import is killed after it has put a key, a client deletes that key, and the resumed run puts it again. Only the puts that were in progress are affected: up to 32,768 keys.
- **Cause.** The progress file has the revisions from before those puts. A key that is absent now may be unwritten or deleted, and the run assumes the first.
- **Not built.** An idempotency key on each put is exact within the retention, and doubles the records of an import. Skipping absent keys would lose those that were never written.
- **Test.** `TestResumedImportRecreatesNoDeletedKey` is expected to fail.
