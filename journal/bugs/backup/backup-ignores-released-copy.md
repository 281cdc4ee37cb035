# A backup took a forced group's old copy of a range that was moving back

- **Found by** a model that tested [the previous fix](backup-copies-unconfirmed-span.md) on real processes.
- **Symptom.** The group had lost the departure of a range and the start of its return, and could not reach the catalog. A backup succeeded without the other group's writes.
- **Cause.** No pin named the other group's released copy, so the capture ignored it.
- **Wrong guess.** That only followers have pins, and rejoin after the repair. The only voter of a group has one too.
- **Fix.** A capture fails if a released copy has a later generation than the owned one.
- **Rejected.** Refusing markers until the confirmation. A group that a forced catalog does not list would then prevent the last backup.
- **Test.** `TestBackupTakesNoOldCopyOfARangeThatReturnsToAForcedGroup`.
- **Cost.** Such a backup waits until the group has reached the catalog.
