# Deleted large values between small records were never reclaimed

- **Found by** a model that tested the fix for [overwritten values](../backup/backup-overwrites-fill-disk.md).
- **Symptom.** After the deletion of 6,000 values of 50 kB, each between 60 small records, 24 MiB of live data kept 280 MiB of tables.
- **Cause.** Each deletion counted as one record of the region's average size. The survey also chose blocks by their index, so it
  mostly missed a few large blocks among many small ones, whether their values were deleted, overwritten or expired.
- **Fix.** A sample that a newer table deletes counts with its own size. Blocks are chosen at even byte offsets.
- **Test.** `TestSpaceOfLargeValuesBetweenSmallRecordsReturns`.
- **Cost.** The survey of such a table reads its large blocks, up to 16 of them.
