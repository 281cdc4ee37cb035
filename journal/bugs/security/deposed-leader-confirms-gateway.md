# A deposed leader of the catalog confirmed a gateway's users after their removal

- **Found by** a model tester of the [wait after a handover](handover-ends-user-removal-early.md), on real processes.
- **Symptom.** The catalog's leader and a gateway were cut off from the other catalog nodes, and that leader was paused for 1.2 s. In 2 of 4 rounds, a removed user wrote through the gateway
  for up to 0.35 s after `user remove` had returned without naming it. None did in 4 rounds without the pause.
- **Cause.** A node extended a confirmation whenever it believed that it led. It steps down after six ticks without a quorum, and a paused process counts none. Its successor waits only 2.5 s.
- **Fix.** The leader answers a gateway's heartbeat after a quorum has confirmed its term. So each confirmation, and each lease of the cluster version, begins before the successor's term.
- **Rejected.** A longer wait of the successor: each further pause extends the confirmation again.
- **Cost.** The leader's reply to a heartbeat takes one round of the catalog, which concurrent heartbeats share.
- **Test.** `TestDeposedLeaderConfirmsNoGateway`.
  `TestClusterWithAFeedRaisesItsVersionOnlyAfterTheLeasesOfGateways` had expected each reply within its call, and now takes it later, with the same times.
