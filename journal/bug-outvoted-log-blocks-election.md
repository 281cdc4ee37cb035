# Open: an outvoted replica with the newest log blocks the election

- **Found by** a model that tested [the stored vote](bug-outvoted-pin-served-after-restart.md) on real processes.
- **Symptom.** A write committed on the leader and the outvoted follower, and the leader was lost. The survivors elect no leader. `force-recover` blamed the outvoted one's disk.
- **Cause.** That replica never campaigns, and only a leader sends entries.
- **Fixed part.** The refusal names the cause and the way out: stop it, and recover from the intact replica without the later writes.
- **Not attempted.** It could lead only to pass on its log. Every path that takes a leader's state as right would need a guard, snapshots included.
- **Rejected.** Forgetting the vote at a restart again. The group then elects that replica, and serves its wrong data.
- **Tests.** `TestForcedRecoveryNamesTheWayAroundADisqualifiedReplica`, and the expected failure `TestGroupElectsALeaderIfADisqualifiedReplicaHasTheNewestLog`.
