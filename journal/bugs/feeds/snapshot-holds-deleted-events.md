# A snapshot keeps the files of deleted events, so its sender drops all events and frees nothing

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** Retained events have filled the disks, and a slow rebuild or backup runs beside writes.
- **Symptom.** At 8 MiB/s of puts, the sender's events fell from 289 to 3 MiB within 10 s while its tables kept their size. It then refused writes.
- **Cause.** A snapshot or pin holds each table until it has passed it, and the events are last. `getExcessBlobBytes` follows only the free space, so
  each checkpoint deletes the same excess again.
- **Status.** Open. A possible fix: leave events out of pins, read them from the current version in a snapshot, and count held files as freed.
- **Test.** `TestOnlyTheOldestEventsAreDroppedDuringASnapshot`, marked as expected to fail. It shows the dropped events, not the refusals.
