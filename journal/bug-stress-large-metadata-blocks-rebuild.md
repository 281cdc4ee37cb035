# A group whose routes took over 64 MiB could never rebuild a replica

- **Found by** a model that stressed nodes.
- **Symptom.** After 8,400 cuts of 4 KiB, an empty replica refused every snapshot, and the two voters reached 1.5 and 2 GiB of memory.
- **Cause.** Routes, sessions and transactions share one record of a checkpoint. Nothing bounded the routes, and the receiver of a snapshot assumed 64 MiB.
- **Fix.** The catalog [limits the routes of a group](bug-handoff-route-update-too-large.md) to 8 MiB. The receiver accepts a record
  of up to 1 GiB, because acquired transactions can exceed their table's limit, and earlier builds have not limited the routes.
- **Tests.** `TestRoutesOfOneGroupAreLimitedFromClusterVersion3`, `TestSnapshotMayHaveARecordOfOver64MiB`.
- **Cost.** The limit. A damaged length in a snapshot is found later.
