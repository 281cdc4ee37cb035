# A leader whose disk is slow only for reads does not hand over

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A leader's disk is slow or stuck only for reads, and the data exceeds its memory.
- **Symptom.** At 40 disk reads a second, the leader had not changed after 40 s.
- **Cause.** `isStorageStalled` and the comparison of disks watch only the log's writes and the apply executor. All read workers wait for the disk,
  and cached keys wait behind them.
- **Fix.** A leader whose reads [wait for 300 ms or fail](../../design/leader-progress.md) hands over. In the original case no operation failed (measured).
- **Why the puts failed,** from reading. Tasks past their deadline ended at once and lowered the expected time of a read, so cold reads ran on the apply executor.
  Such tasks no longer count, and no read runs there while an earlier one is 10 ms old.
- **One failed read failed the rest of its request:** a table with 3% of the keys failed 84% of the gets. The halves of a failed request now run apart, until only the unreadable operations fail.
- **Tests.** `TestLeaderWhoseDiskIsSlowOnlyForReadsHandsOver`, `TestLeaderWhoseReadsAreLateHandsOver`, `TestLeaderThatAppliesSlowerThanItsFollowersHandsOver`,
  `TestReadsLeaveTheApplyExecutorWhileTheWorkersWait` and `TestFailedReadFailsNoOtherReadOfItsRequest`.
