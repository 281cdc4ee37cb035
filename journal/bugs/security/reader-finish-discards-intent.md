# Bug: reader-finish-discards-intent

- **Found by:** a model that read the code.
- **Symptom:** By the code, the read role could discard a writer's intent.
- **Cause:** A Finish needed only the transaction's ID.
- **Fix:** The leader and the relay mark a reader's Prepare and Finish. A marked Finish ends only a marked intent.
- **Test:** `TestReaderEndsOnlyTheIntentsOfReaders`.
- **Cost:** A new tag in the stored table. Applies from cluster version 3.
