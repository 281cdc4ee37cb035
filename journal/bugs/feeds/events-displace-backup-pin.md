# A replica drops a backup's pin while it still has events to delete

- **Found by** a model tester of disks and rebuilds, on real processes, in a test of [an earlier fix](snapshot-holds-deleted-events.md).
- **Trigger.** Retained events have filled the disks, and keys are overwritten during a backup.
- **Symptom.** On disks of 700 MiB with 100 MiB of keys, followers dropped their pins within 7 s, with 174 to 225 MiB of events left (5 of 6 pins in three runs, measured).
  The backup cannot complete once both have.
- **Cause.** Events keep the writable space at the base reserve, and a pin's margin is half of that or more. One merge of pinned tables crosses the margin.
  The same round of maintenance starts the checkpoint that deletes events, and drops the pin.
- **Fix.** `pinSet.expire` counts the deletable events as writable space. A low disk still drops the pin at once.
- **Result.** In three runs the backup completed. One follower dropped its pin, with 22 MiB of events left (measured).
- **Cost.** A backup beside overwrites now displaces old events, as any other use of the disk does.
- **Test.** `TestEventsAreDeletedBeforeAPinIsDropped`.
