# A group on a file system that reports no size refuses every write

- **Found by** a model tester who reviewed the code, on real processes.
- **Trigger.** The data directories are on ramfs, or on a tmpfs without a size limit.
- **Symptom.** The group refuses every write for lack of disk space.
- **Cause.** `statfs` succeeds with 0 blocks. `checkDiskSpace` keeps `unmeasuredDisk` only if the call fails, and so takes 0 as the free space.
- **Fix.** `durable.MeasureDisk` reports such a file system as unmeasured, to the engine, the log's retention, the heartbeat and the metrics.
  It is found full only by a failed write.
- **Test.** `TestFileSystemWithoutASizeIsNotFull`. On real processes, 0 of 20 writes fail (measured).
