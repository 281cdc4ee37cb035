# A replica is never rebuilt if its disk holds the keys but not the leader's events

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A feed has a retention, and a replica needs a snapshot whose events exceed its disk.
- **Symptom.** With 100 MiB of keys and 500 MiB of events, a disk of 500 MiB that had held a healthy voter failed 7 snapshots in 76 s.
- **Cause.** Each replica drops events for its own disk. A snapshot has all of the sender's, and the receiver can drop none before the installation.
- **Status.** Open. A possible fix: let the sender or the receiver skip the oldest segments, and raise the floor in the metadata.
- **Test.** `TestSnapshotIsInstalledOnADiskThatHoldsOnlyItsKeys`, marked as expected to fail.
