# A table with a damaged inode fails its reads, and its replica is never rebuilt

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A table's inode is damaged, so that the file system returns `EBADMSG` or `EUCLEAN`.
- **Symptom.** After one flipped bit on ext4, 501 of 600 gets timed out in each round, with three voters and no warning.
- **Cause.** `verifiedFS.retryRead` takes only `EIO` for damage, as the log and the identity file do. A failed read is only logged.
- **Status.** Open. A possible fix: count those errors as damage, and any other lasting read error as an impairment of the disk.
- **Test.** `TestDamagedInodeOfATableIsCorruption`, marked as expected to fail.
