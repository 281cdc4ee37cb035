# A snapshot keeps the files of deleted events, so its sender drops all events and frees nothing

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** Retained events have filled the disks, and a slow rebuild or backup runs beside writes.
- **Symptom.** At 8 MiB/s of puts, the sender's events fell from 289 to 3 MiB within 10 s while its tables kept their size. It then refused writes.
- **Cause.** A snapshot or pin holds each table until it has passed it, and the events are last. `getExcessBlobBytes` follows only the free space, so
  each checkpoint deletes the same excess again.
- **Fix.** A pin has no events. A checkpoint that deletes events also releases their files from the open snapshots, which then send one byte in place of each.
  The receiver treats it like a file that it [has no space for](feed-events-block-rebuild.md).
- **First attempt.** That alone let the events fall from 19 to 6 MiB on a disk of 48 MiB (simulated): the compactor merged their tables, and the snapshot held the inputs.
  No table of events is merged now while a snapshot is open.
- **Rejected.** Counting held files as freed: the events would stay, but writes would be refused. Reading the events from the current version: they would not match the snapshot's metadata.
- **What remains.** Below cluster version 5, a snapshot of records still holds them.
- **Result.** None of 24,959 writes is refused, and the sender's events give way only to the log that it keeps for the rebuild (measured).
- **Found on the way, by reading.** A start took the margin of a stored pin before it had measured the disk, so a nearly full disk dropped a pin that it had kept.
- **Tests.** `TestOnlyTheOldestEventsAreDroppedDuringASnapshot`, `TestPinHoldsNoEvents` and `TestPinOnANearlyFullDiskSurvivesARestart`.
