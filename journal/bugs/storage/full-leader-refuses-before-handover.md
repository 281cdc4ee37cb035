# A leader whose disk fills fails all writes until it hands over

- **Found by** a model tester of histories, on real processes.
- **Symptom.** Another file filled the leader's disk, while both followers had space. In 4 of 4 rounds, every write of the next 33 to 91 ms failed with `ErrDiskFull`.
  None failed in 4 rounds that filled a follower's disk. Nothing was lost.
- **Cause.** The dispatcher refuses writes as soon as its own store is short of space, and the handover follows at a later tick. A client takes `disk_full` as final, whatever its deadline.
- **Fix.** A leader whose own disk is full, or whose log is unwritable, answers `retry` while the other voters are a healthy quorum with space, because it is then about to hand over.
- **Result.** No write failed in 4 rounds of the same run (measured).
- **Cost.** If that handover fails, writes end at their deadline instead of at once.
- **Test.** `TestNoWriteFailsWhileALeaderThatIsShortOfSpaceHandsOver`.
