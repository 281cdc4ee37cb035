# A leader that loses full-size packets commits nothing and never steps down

- **Found by** a model tester of replication, on real processes.
- **Trigger.** The leader's switch port or tunnel has a smaller MTU than its machine.
- **Symptom.** The leader logged a timed-out transfer every 1.2 s, and still led after 30 s.
- **Cause.** A transfer waits until the successor has the whole log, over the broken link. A leader steps down only without heartbeat responses, which
  are small.
- **Fix.** A leader whose commits are late [compares itself with its followers](../../design/leader-progress.md), and its successor campaigns without the uncommitted entries.
  In the original case no write failed in the last 15 s (measured).
- **Tests.** `TestLeaderThatLosesLargePacketsIsReplaced`, `TestEachLeaderThatCommitsNothingIsReplaced` and `TestForcedTransferToTheShorterLogElectsTheOtherFollower`.
