# An overload of cold reads causes handovers between equal disks

This bug is open, as `cold-overload-causes-handovers`. It is a cost of [judging a leader by its progress](../../design/leader-progress.md), which has the figures.

- **Found by** a model tester of that change, on real processes.
- **Symptom.** A burst of cold reads caused one or two handovers, and none before that change. No series followed.
- **Cause.** A follower serves no reads, so a leader cannot tell its own slow disk from a load that would be as slow on any. It tries a successor once.
- **Kept,** because a leader with a disk that is slow only for reads failed over 90% of its gets for as long as it ran.
- **Not tried.** Comparing the latency of one read, without its queue, with that of a probe on a follower.
- **Test.** `TestOverloadOfEqualDisksCausesNoHandover` is expected to fail.
