# A leader keeps leading once writes fill its slow link

- **Found by** a model tester of replication, on real processes.
- **Trigger.** The leader's link loses speed, and the writes then fill it.
- **Symptom.** With the leader limited to 10 Mbit/s, it still led after 30 s, and 81 to 100% of the writes failed.
- **Cause.** `reachMonitor` ignores a slow link while `hasStandingQueue` holds. A leader that does find itself impaired accepts proposals again before
  its successor has caught up over that link.
- **Fix.** The same as for lost packets: the followers [measure the links between them](../../design/leader-progress.md), which tells a slow link from a load that any link would queue.
  In the original case no write failed in the last 15 s (measured).
- **A second cause, in the client.** With a queue of 60 KB, 8 of 21 runs still failed over a tenth of their writes 10 s after the fault. The gateway kept using the former leader:
  its frames advanced, so it probed no other replica, and each refusal was for a call that had expired, so it was ignored. Such a refusal now starts the search too, and 12 of 12 runs passed (measured).
- **Tests.** `TestRefusalOfAnExpiredCallEndsTheUseOfAFormerLeader`, `TestLeaderThatShedsBecauseOfItsSlowLinkHandsOver`,
  `TestLeaderWhoseSlowLinkIsSaturatedHandsOver`, and `TestLateCommitsCauseNoHandoverUnlessAFollowerWouldBeFaster` for the opposite.
