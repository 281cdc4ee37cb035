# Bug: full-disk-refuses-read-locks

- **Found by:** a model that wrote the guarantees.
- **Symptom:** Reads across groups failed on a full disk.
- **Cause:** Their locks were refused like writes.
- **Fix:** They are admitted like deletes. They still fail if the log itself is unwritable.
- **Test:** `TestFullDiskAdmitsTheLocksOfReads`.
- **Cost:** Their entries use the reserve until the log is truncated.
