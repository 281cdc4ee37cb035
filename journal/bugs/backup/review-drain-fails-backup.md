# A drain or a replacement made a running backup fail

- **Found by** a model that reviewed the code and ran the programs.
- **Symptom.** After `group drain`, a backup stalled for two minutes and failed. The replacement of both followers had
  the same effect.
- **Cause.** A replica that leaves its group erases its pins, and no other has that instant.
- **Fix.** While it reads, the command asks the catalog for the members every 5 s. If a read is stalled and the
  followers of the marker have left, it discards its files and starts again at a new instant.
- **Other attempts.** Making the drain wait for the pins was dropped on paper. It could then take days, the read role
  could block it, and it would not help a host that is switched off.
- **Test.** `TestBackupStartsAgainAfterADrainHasErasedItsPins` and `TestBackupNoticesThatBothFollowersWereReplaced`.
- **Cost.** The backup repeats all that it had copied.
