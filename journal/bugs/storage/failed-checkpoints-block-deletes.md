# Deletes wait while two of three checkpoints do not fit (open)

- **Found by** the model that fixed [the case of one such leader](../transactions/exhausted-leader-blocks-deletes.md), on real processes.
- **Symptom.** Another program fills two of a group's disks. Deletes stay `overloaded` until an operator frees space on one, although deletes are meant to free a full disk.
- **Cause.** A critical disk admits a portion of deletes only after a checkpoint has reclaimed the previous one, and every quorum has a replica whose checkpoint fails.
- **Fix for a disk that is filled once** (`engine/ballast.go`). The reserves were only accounted, so they bound nobody else. A file now allocates twice the records that
  await a checkpoint and two tables, within the base reserve. It counts as free space, and is removed once less than its size is free besides, or a checkpoint fails.
- **Rejected.** Admitting more deletes while the checkpoint fails. They free nothing until it succeeds, and they would fill the logs, after which
  [reads end too](full-disks-elect-no-leader.md). Merging the cached deletes into the tables without a checkpoint: the tables would then be the state at no log index.
  Allocating the whole base reserve: at least 256 MiB for each node, also an empty one.
  Renaming the ballast and obsolete files into new tables, so that no block ever returns to the file system (considered, not built): the log, the manifest and the directory need blocks too,
  and deletes would then free nothing that the other program or an operator could see.
- **What remains.** A program that also takes the released space, a file system on which an allocation holds none (ZFS), and a disk that is filled within half a second of a burst of writes.
  Without free space, no protocol can record deletes without bound.
- **Tests.** `TestDeletesFreeDisksThatAnotherProgramHasFilled` fills all three simulated disks to the last byte; without the ballast, its 41st delete fails.
  `TestDeletesContinueIfTwoCheckpointsDoNotFit` never frees a byte, and is expected to fail.
