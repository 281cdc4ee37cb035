# An outvoted replica that could not create `OUTVOTED` never tried again

- **Found by** a model that listed the costs in the journal, in [outvoted-pin-served-after-restart](../backup/outvoted-pin-served-after-restart.md).
- **Symptom.** The replica served its wrong data after any later restart, however long its disk had had space again.
- **Fix.** It repeats the creation every 100 ms. The test is `TestVoteIsStoredOnceTheDiskHasSpace`.
- **Second fix.** A restart before the creation succeeded still forgot the vote. Each start now creates `OUTVOTED.spare` and `CORRUPT.spare`, and a marker is a rename of its spare,
  which needs no inode and no data block. An existing marker is not created again. The test is `TestVoteSurvivesARestartOnAFullDisk`.
- **Rejected.** A file whose removal records the vote. Its loss by any other cause would take a right replica out of service.
- **What remains.** A file system that is too full even to rename, or that has been full since before the first start of this release, relies on the repeats.
