# After a forced recovery, a replacement with a dead spare succeeded, and that of the spare never ended

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** `node replace` succeeded although its spare was down, once the other missing replica had rejoined. If the dead spare was replaced instead,
  that command waited for the other missing replica.
- **Cause.** The catalog compared the numbers of new voters and departing members. A rejoined replica counted as a spare, and a replaced spare as a second departure.
- **Fix.** From cluster version 3, the group's record names the spares. The replacements end once each of those that is still a member votes.
- **Tests.** `TestReplacementWaitsForItsSpareAfterAForcedRecovery`, `TestReplacementOfADeadSpareEndsAfterAForcedRecovery`.
- **Cost.** One field in the record. A replacement that began below that version waits for all learners.
