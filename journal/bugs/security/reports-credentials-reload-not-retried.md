# A failed reload of the credentials was not retried

- **Found by** a model that tried other projects' bug reports.
- **Symptom.** A new file was copied as root and then given to the service user. The replaced password stayed valid.
- **Cause.** The watcher stored the file's inode, size and time before the failed read, and `chown` changes none of them.
- **Fix.** The watcher compares the file's text with the text that is in force, and keeps no metadata.
- **Test.** `TestFailedReloadIsRetried`.
- **Cost.** At most one read of 64 KiB a second, in place of a `stat`.
