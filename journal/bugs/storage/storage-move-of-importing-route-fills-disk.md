# A piece of a route that was still being imported passed the disk check, and filled its target

- **Found by** a model that tested the fix for [imports](handoff-import-fills-disk.md).
- **Symptom.** A route of 400 MiB was cut 1.5 s into its move, and the piece went to disks of 400 MiB. Reads filled them.
- **Cause.** The source estimated only the 18 MiB that it had imported so far.
- **Fix.** It adds the origin's estimate of the part that it lacks, and that origin asks its own.
- **Two more causes.**
  - A Cancel of an importing span has no effect before the source has applied the span's route. If that route arrived while the Cancel was being
    committed, the Release behind it succeeded. The source now proposes no Release until its Cancel has taken effect; the target asks again.
  - The estimate was the larger of the tables and the cache, which misses new keys: real processes gave 320 and 401 MB for 418 MB. A handoff now
    uses their sum, which gave 419 MB twice.
- **Tests.** `TestPieceOfAnImportingRouteCountsTheBytesAtItsOrigin`, `TestImportingRouteThatDoesNotFitStaysIfItsUpdateFollowsTheCancellation`,
  `TestMaxSizeCountsNewKeysInTheCacheBesideThoseOnTheDisk`.
- **Cost.** If the target offers under 16 GiB, the Release of such a piece waits for a replica of each origin. With a larger offer, the
  bytes at the origins still do not count. Keys that were overwritten in the last seconds count up to three times.
