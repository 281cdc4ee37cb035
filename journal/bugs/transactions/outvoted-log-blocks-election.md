# An outvoted replica with the newest log blocked the election

- **Found by** a model that tested [the stored vote](../backup/outvoted-pin-served-after-restart.md) on real processes.
- **Symptom.** A write committed on the leader and the outvoted follower, and the leader was lost. The survivors elected no leader. `force-recover` blamed the outvoted one's disk.
- **Cause.** That replica never campaigned, and only a leader sends entries.
- **Fix.** After 2 s without a leader, it campaigns if a healthy voter lacks entries that its log still has. It wins by the ordinary rules, and hands over as soon as that voter
  can take over, or steps down after 10 s. It never reports the leadership to its node, refuses every proposal and read, and sends no snapshot.
- **The same mistake elsewhere.** A snapshot that had begun before the vote continued, and so copied the wrong data. It now ends.
- **Failed attempt.** With the election alone, `declare-lost` never returned on real processes: it waited for a demotion, which needs two healthy voters. It now fails, and says
  that the group serves and the lost node needs a replacement.
- **Rejected.** Forgetting the vote at a restart again. The group then elects that replica, and serves its wrong data.
- **Cost.** This failover takes over 2 s.
- **Not possible.** If the log no longer has the entries, only the lost disk and the wrong state hold them: two of three disks are faulty. `force-recover` names the way out.
- **Tests.** `TestGroupElectsALeaderIfADisqualifiedReplicaHasTheNewestLog`, a seeded search with restarts during the transfer, `TestDisqualifiedReplicaEndsItsSnapshot` and
  `TestForcedRecoveryNamesTheWayAroundADisqualifiedReplica`.
- **A limit.** The outvoted state is right about the truncated writes in one history and wrong in another, with the same messages. So the group waits, and
  says why: `TestGroupWaitsIfTheIntactSurvivorNeedsASnapshot`.
