# A replica installed a snapshot of the abandoned log after a forced recovery

- **Found by** a model, while it read the code of rebuilds, and confirmed in the simulation.
- **Symptom.** A group lost its quorum during a rebuild. The copy ended, and waited for a leader. The operator forced a replica with a shorter log. The receiver then installed the copy,
  whose index was beyond the forced log, so it had entries that its leader lacked, and took the leader's entries at those indexes for committed ones.
- **Cause.** A snapshot is offered to Raft under any later leader, because it holds only committed state. A forced log is the one leader's log that can lack such state.
- **Fix.** A receiver ends its snapshot when its term has risen by the gap of a force since the copy began.
- **Test.** `TestSnapshotOfAnAbandonedLogIsNotInstalled`.
- **Cost.** A rebuild in progress starts again after a force, even if the forced log continues its snapshot.
