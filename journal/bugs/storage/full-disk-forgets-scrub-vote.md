# An outvoted replica that could not create `OUTVOTED` never tried again

- **Found by** a model that listed the costs in the journal, in [outvoted-pin-served-after-restart](../backup/outvoted-pin-served-after-restart.md).
- **Symptom.** The replica served its wrong data after any later restart, however long its disk had had space again.
- **Fix.** It repeats the creation every 100 ms. The test is `TestVoteIsStoredOnceTheDiskHasSpace`.
- **Open.** A restart before the creation succeeds forgets the vote until the scrub's next pass. `TestVoteSurvivesARestartOnAFullDisk` is expected to fail.
  A file whose removal records the vote would need no space, but every directory of an earlier release and every installed snapshot lacks it. Keeping the vote in the group's log was not tried.
