# A restore under an earlier cluster time forgets which writes the source refused

- **Found by** a model that listed the limits in the journal, in [first-attempt-time](../../design/first-attempt-time.md).
- **No bug.** A record that expires between the backup and its restore still raises the horizon (`TestRecordOfAFastClockThatExpiresBeforeItsRestoreIsNeverRepeated`). By the code, the result that follows a placeholder does too.
- **Open.** The source's time and the caller's clock were ahead of the target's time, and the record expired before the backup. Once the caller's clock is corrected, its repeat states no age, and applies again.
  `TestRestoreUnderAnEarlierTimeRefusesAForgottenWrite` is expected to fail.
- **Rejected.** Restoring the source's horizon. It is one number, so the target would refuse the idempotent writes of every correct caller until its time had reached the source's.
  A fix needs a horizon with a lower bound too, in the backup and in each group.
