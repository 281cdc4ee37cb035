# Below cluster version 5, a leader reports a snapshot's size without its events

- **Found by** a model tester of disks and rebuilds, by reading [an earlier fix](feed-events-block-rebuild.md). It was not shown on real processes.
- **Trigger.** During an upgrade, a follower lacks the space to catch up, and its disk would hold the leader's keys but not its events.
- **Symptom.** The leader reported 9% of the snapshot's size (simulated). By that figure the follower erases its records, for a snapshot that cannot fit.
- **Cause.** `GetMinSnapshotSize` left out the events in either format, but only a snapshot of tables can omit them.
- **Fix.** Below cluster version 5, it returns the whole size.
- **Test.** `TestMinSizeOfARecordSnapshotIncludesItsEvents`.
