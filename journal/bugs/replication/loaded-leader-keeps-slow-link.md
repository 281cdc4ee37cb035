# A leader keeps leading once writes fill its slow link

- **Found by** a model tester of replication, on real processes.
- **Trigger.** The leader's link loses speed, and the writes then fill it.
- **Symptom.** With the leader limited to 10 Mbit/s, it still led after 30 s, and 81 to 100% of the writes failed.
- **Cause.** `reachMonitor` ignores a slow link while `hasStandingQueue` holds. A leader that does find itself impaired accepts proposals again before
  its successor has caught up over that link.
- **Fix.** The same as for lost packets: the followers [measure the links between them](../../design/leader-progress.md), which tells a slow link from a load that any link would queue.
  In the original case no write failed in the last 15 s (measured).
- **Tests.** `TestLeaderWhoseSlowLinkIsSaturatedHandsOver`, and `TestLateCommitsCauseNoHandoverUnlessAFollowerWouldBeFaster` for the opposite.
