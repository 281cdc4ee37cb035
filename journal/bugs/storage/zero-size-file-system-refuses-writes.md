# A group on a file system that reports no size refuses every write

- **Found by** a model tester who reviewed the code, on real processes.
- **Trigger.** The data directories are on ramfs, or on a tmpfs without a size limit.
- **Symptom.** The group refuses every write for lack of disk space.
- **Cause.** `statfs` succeeds with 0 blocks. `checkDiskSpace` keeps `unmeasuredDisk` only if the call fails, and so takes 0 as the free space.
- **Status.** Open. A possible fix: treat a total of 0 as unmeasured, in one function for all callers of `GetDiskUsage`.
- **Test.** `TestFileSystemWithoutASizeIsNotFull`, marked as expected to fail.
