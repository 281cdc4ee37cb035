# An overload of cold reads causes handovers between equal disks

This bug is open, as `cold-overload-causes-handovers`. It is a cost of [judging a leader by its progress](../../design/leader-progress.md), which has the figures.

- **Found by** a model tester of that change, on real processes.
- **Symptom.** A burst of cold reads caused one or two handovers, and none before that change. No series followed.
- **Cause.** A follower serves no reads, so a leader cannot tell its own slow disk from a load that would be as slow on any. It tries a successor once.
- **Kept,** because a leader with a disk that is slow only for reads failed over 90% of its gets for as long as it ran.
- **Narrowed.** A delay no longer counts in a tick in which the oldest read has changed and the disk has finished 200 reads. So only disks below 2,000 reads/s are still mistaken.
  A leader whose disk is throttled to above that rate now stays, and sheds load. `TestLeaderWhoseReadsAreLateHandsOver` has the cases (simulated).
- **Not built.** A probe on a follower: an idle disk is faster than a saturated equal one, and a short probe stays within a throttle's burst.
  Nor an exemption for a busy processor: a leader with many writes would then keep a stuck disk.
- **Test.** `TestOverloadOfEqualDisksCausesNoHandover` is expected to fail.
