# A piece of a route that was still being imported passed the disk check, and filled its target

- **Found by** a model that tested the fix for [imports](bug-handoff-import-fills-disk.md).
- **Symptom.** A route of 400 MiB was cut 1.5 s into its move, and the piece went to disks of 400 MiB. Reads filled them.
- **Cause.** The source estimated only the 18 MiB that it had imported so far.
- **Fix.** It adds the origin's estimate of the part that it lacks, and that origin asks its own.
- **Test.** `TestPieceOfAnImportingRouteCountsTheBytesAtItsOrigin`.
- **Cost.** If the target offers under 16 GiB, the Release of such a piece waits for a replica of each origin. With a larger offer, the
  bytes at the origins still do not count.
