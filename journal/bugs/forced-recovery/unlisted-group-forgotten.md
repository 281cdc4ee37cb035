# A new catalog leader forgot an unlisted group

- **Found by** a model that tested [the earlier fix](backup-omits-unlisted-group.md) on real processes.
- **Symptom.** Once that group's nodes had stopped and the catalog's leader had changed, a backup succeeded again with the source's old copy.
- **Cause.** Only the leader's memory had the group of each registration.
- **Fix.** The node's record stores it. Only a skipped replica ID sets the field, so no entry below cluster version 3 has it.
- **Test.** `TestBackupNeedsAnUnlistedGroupAfterTheCatalogRestarts`.
- **Cost.** Each node of such a group must start empty, or be removed, before a backup succeeds without it.
