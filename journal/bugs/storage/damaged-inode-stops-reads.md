# A table with a damaged inode fails its reads, and its replica is never rebuilt

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A table's inode is damaged, so that the file system returns `EBADMSG` or `EUCLEAN`.
- **Symptom.** After one flipped bit on ext4, 501 of 600 gets timed out in each round, with three voters and no warning.
- **Cause.** `verifiedFS.retryRead` takes only `EIO` for damage, as the log and the identity file do. A failed read is only logged.
- **Fix.** `durable.IsDamaged` also counts `EBADMSG`, `EUCLEAN`, `ENODATA` and `EILSEQ`, for tables, the log, attachments and the identity file. The log also applies it when it opens a file.
- **Found on the way.** Such a file cannot be removed. Its quarantine would have failed the start after the next damage, and a damaged log could not have been erased.
  `durable.RemoveDirectory` renames what remains, and a start skips an unlisted table that it cannot remove.
- **Result.** 0 of 600 gets fail after the same flipped bit (measured).
- **Tests.** `TestDamagedInodeOfATableIsCorruption` and `TestLogWithADamagedInodeIsErased`.
