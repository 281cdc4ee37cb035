# A leader whose disk fills fails all writes until it hands over

This bug is open, as `full-leader-refuses-before-handover`.

- **Found by** a model tester of histories, on real processes.
- **Symptom.** Another file filled the leader's disk, while both followers had space. In 4 of 4 rounds, every write of the next 33 to 91 ms failed with `ErrDiskFull`.
  None failed in 4 rounds that filled a follower's disk. Nothing was lost.
- **Cause.** The dispatcher refuses writes as soon as its own store is short of space, and the handover follows at a later tick. A client takes `disk_full` as final, whatever its deadline.
- **Not tried.** Answer `retry` while a quorum of the other voters has space.
- **Test.** `TestNoWriteFailsWhileALeaderThatIsShortOfSpaceHandsOver`.
