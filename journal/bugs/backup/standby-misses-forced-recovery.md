# A standby was promoted without archived writes after a forced recovery

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** A group of a standby was forced from a replica that lacked 100 keys, while `--follow` retried. It continued from its old position, and the promotion
  succeeded without those keys (2 of 2 runs).
- **Cause.** A recovery ended the follower's run by raising the restore's epoch by one. A follower whose `BeginRestore` has failed takes the next epoch for its own,
  because that call may have applied. It then overwrote the position that the recovery had cleared.
- **Fix.** A recovery raises the epoch by two. It now does so for any unfinished restore, whose keys it may also have lost, so that needs `--resume`. Forgetting the uncertainty
  after a definite refusal would not do: the call can also time out without effect.
- **Test.** `TestRecoveryEndsTheRunOfARestore`.
- **Cost.** A restore that runs during a forced recovery fails at its end, and must be resumed.
