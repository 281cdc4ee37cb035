# A backup failed when replicas restarted at new addresses

- **Found by** a model that tested backups.
- **Symptom.** The group served and had its pins, but the backup failed after two minutes with "connection refused".
- **Cause.** The command read the addresses once.
- **Fix.** It asks the catalog every 5 s while it reads.
- **Test.** `TestBackupFollowsReplicasToNewAddresses`.
- **Cost.** One status call every 5 s.
