# An unfinished restore refused every backup for good

- **Found by** a model that reviewed [the fence of restores](backup-earlier-restore-overwrites-after-resume.md).
- **Symptom.** A cluster that was used after an interrupted restore could not be backed up. Release 0.1.0 had only warned.
- **Cause.** Only `--resume` ended a restore. That needs the backup, and brings back the keys that applications have deleted since.
- **Fix.** `restore --abandon` takes the next epoch, fences the earlier runs on every group, and finishes. The refusal and the warning name it.
- **Rejected.** A timeout: a suspended run looks like a dead one, and a backup would silently hold half of the restore.
- **Test.** `TestAbandonedRestoreAllowsBackupsAndWritesNothing`.
- **Cost.** A flag.
