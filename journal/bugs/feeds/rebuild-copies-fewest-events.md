# A rebuild copies the events of a follower that has deleted some, although the leader has all

- **Found by** a model tester of disks and rebuilds, on real processes. It is open.
- **Trigger.** One follower keeps fewer events of a retained feed than the leader, and another replica is rebuilt, at cluster version 5.
  A smaller disk causes that. On equal disks that events have filled, so does a snapshot that a lagging follower has stored beside its old keys.
- **Symptom.** With disks of 1,200, 1,200 and 400 MiB, the large ones had all 397 MiB of events. After one rebuild of each, all replicas had 154 MiB, and the first
  cursor had expired (measured). It stays valid with three large disks, and with cluster version 4, whose leader sends the snapshots.
- **Cause.** `selectDelegate` takes the first healthy follower. Each replica deletes events for its own disk, and no report says how many it has.
- **Options, not tried.** Report the size of the events, and select the replica with the most: that also covers a leader with a small disk, but needs another field.
  Delegating nothing while a feed has a retention needs none, but puts each such rebuild on the leader.
- **Test.** `TestRebuildCopiesTheEventsThatAFollowerHasDeleted`, which is expected to fail.
