# The simulated cluster never lost a part of its unsynced writes

- **Found by** the model that wrote the [fault tests](../../design/fault-tests.md), as a limit of them. Only the tests of the log and of the store had torn writes.
- **Cause.** Pebble's partial clone of a disk depends on the order of maps. And power failed only between tasks, when nearly everything is synced.
- **Fix.** `TestRandomPartialPowerLosses` cuts the power inside a task, just before a sync of the log, a table, the manifest or a directory, also
  during a start. A hash of the seed and the path selects the unsynced directory entries and 512-byte sectors that survive. Beside the usual
  checks, no store or log may count as damaged afterwards.
- **Result.** Seeds 1 to 600 pass, so the system is unchanged. With a log that names a segment before it has synced its header, 3 of 200 seeds fail.
- **What remains.** Syncs of Pebble's compactions are no trigger, because no seed reproduces their time. An unsynced removal is always lost.
