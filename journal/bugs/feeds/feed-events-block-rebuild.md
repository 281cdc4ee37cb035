# A replica is never rebuilt if its disk holds the keys but not the leader's events

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A feed has a retention, and a replica needs a snapshot whose events exceed its disk.
- **Symptom.** With 100 MiB of keys and 500 MiB of events, a disk of 500 MiB that had held a healthy voter failed 7 snapshots in 76 s.
- **Cause.** Each replica drops events for its own disk. A snapshot has all of the sender's, and the receiver can drop none before the installation.
- **Fix** (`engine/snapshot_space.go`). The layout at the start of a snapshot has the size and the keys of each file. The receiver deletes its own old events, and discards the
  oldest files of events until the rest fits above its reserves. With each file it deletes the earlier chunks of that feed, so no feed has a gap.
  Every load of a checkpoint starts each feed at its first stored chunk, so the metadata needs no change, and a crash needs no care.
  The rule that erases a follower's old keys compares only the leader's keys with the disk.
- **Rejected.** Snapshots without events: three rebuilds would lose all. A limit that the receiver sends: it saves the transfer of the discarded files, but needs another message.
- **What remains.** Below cluster version 5, snapshots have records, and all events.
- **Result.** The replica above is rebuilt after 5 s, by its first snapshot (measured).
- **Tests.** `TestSnapshotIsInstalledOnADiskThatHoldsOnlyItsKeys` and `TestOldEventsOfALaggingReplicaGiveWayToASnapshot`.
