# A suspended restore shortened the retention after its resumption had finished

- **Found by** a model that reviewed [the fence of restores](backup-earlier-restore-overwrites-after-resume.md).
- **Symptom.** If a run was suspended directly after it had begun, and continued after `--resume` had finished, a write whose first attempt
  was older than the backup's retention got `ErrRetentionExceeded`, although the cluster's own retention covered it.
- **Cause.** The entry that passes the backup's retention to a group had no fencing token.
- **Fix.** It has the run's epoch. The command also repeats its list of groups until that has no new one.
- **Not changed.** Late idempotency records are those that the later run has stored, with the same absolute expiry, so they have no effect.
  A late rise of the revisions and a late pre-split change no key; the latter can move data once.
- **Test.** `TestRestoreBoundsOfAnEarlierRunShortenNoRetention`.
- **Cost.** One field in an entry of cluster version 3.
