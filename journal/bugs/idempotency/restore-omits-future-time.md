# A restore under an earlier cluster time forgets which writes the source refused

- **Found by** a model that listed the limits in the journal, in [first-attempt-time](../../design/first-attempt-time.md).
- **Symptom.** The source's time and the caller's clock were ahead of the target's time, and the record expired before the backup. Once the caller's clock was corrected, its repeat stated no age, and applied again.
- **No bug.** A record that expires between the backup and its restore still raises the horizon (`TestRecordOfAFastClockThatExpiresBeforeItsRestoreIsNeverRepeated`).
- **Rejected.** Restoring the source's horizon as the target's. It would refuse the idempotent writes of every correct caller until the target's time had reached the source's.
- **Fix.** The groups keep that horizon as a second number, which refuses only first attempts that are over 16 s ahead of log time. It is the backup's time minus its shortest retention, so every earlier backup has it.
  It moves with routes, and a backup of the target carries it on. The target needs cluster version 5.
- **Cost.** Until the target reaches that time, a caller whose clock is between the two gets `ErrRetentionExceeded`.
- **No complete fix exists.** When the target's time reaches the stated one, the repeat has the bytes of a new write from a correct clock, and meets the same state. It is accepted from 16 s before then
  until its age exceeds the retention. So `restore-omits-future-time` stays open, and `TestRestoredClusterRefusesAForgottenWriteAtItsStatedTime` is expected to fail.
- **Tests.** `TestRestoreUnderAnEarlierTimeRefusesAForgottenWrite`, and `TestRestoredClusterRefusesAFirstAttemptThatAFastSourceHasForgotten` on real processes.
