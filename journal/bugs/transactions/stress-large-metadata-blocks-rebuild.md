# A group whose routes took over 64 MiB could never rebuild a replica

- **Found by** a model that stressed nodes.
- **Symptom.** After 8,400 cuts of 4 KiB, an empty replica refused every snapshot, and the two voters reached 1.5 and 2 GiB of memory.
- **Cause.** Routes, sessions and transactions share one record of a checkpoint. Nothing bounded the routes, and the receiver of a snapshot assumed 64 MiB.
  Each bound was held twice, and each checkpoint and scrub round copied all of them several times.
- **Fix.** The receiver accepts a record of up to 1 GiB, because acquired transactions can exceed their table's limit, and earlier builds have not limited the routes.
  The catalog limits the routes of a group to 56 MiB, which fit in the one frame that a group needs after a forced recovery.
  Adjacent routes share a bound in memory and, from cluster version 3, in checkpoints. The scrub hashes one route at a time.
- **Tests.** `TestRoutesOfOneGroupAreLimitedFromClusterVersion3`, `TestSnapshotMayHaveARecordOfOver64MiB`, `TestEachBoundIsStoredOnce`.
- **Cost.** The limit, and format 2 of the ownership state. A damaged length in a snapshot is found later. Routes are outside the
  memory budget: with 7,000 cuts of 4 KiB, 200 MiB of writes and `--memory-mib 512`, the replicas peaked at 610 to 690 MiB, and the
  survivor of a forced recovery at 970 MiB while it rebuilt two replicas (measured once).
