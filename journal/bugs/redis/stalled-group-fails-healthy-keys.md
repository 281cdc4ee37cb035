# While one group is down, a multiplexed connection's commands on healthy groups fail

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** One group is down, and a Redis connection with automatic pipelining, as of ioredis, repeats keys of it.
- **Symptom.** With one of three groups paused, 1,186 to 3,656 of 8,000 commands on the other two timed out.
- **Cause.** `waitForKeys` blocks the whole connection for each key that an earlier batch still has. These waits count towards the timeout of all
  later input.
- **Fix.** The engine publishes the keys of each group that owes it a result. A connection waits for no command that depends on a group which has been
  silent for half of the timeout. Once a stall has delayed it, it also refuses new commands on such a group at once: those on several keys, which would hold
  their healthy keys, and after a whole timeout of silence all but `IDEMPOTENT`, because scripts wait for them. A read of a random key confirms each
  silence and ends it, so neither a lock nor a group that has recovered unnoticed causes a refusal.
- **Options.**

  | Option | Outcome |
  | --- | --- |
  | Each waiting command follows its own blocker | On paper. It needs a second scheduler for each connection, and helps neither scripts nor the healthy keys of a stalled `MGET` |
  | A short wait for each blocker, without knowledge of groups | On paper. 66 new blockers a second use up the connection at 15 ms each |
  | Refuse from the submission of a late batch on | Built. A stalled script outlasted that state, so 61% of the healthy commands still failed. Each read of the socket now checks it too |

- **Result** (measured, one run each: 1,000 requests a second for 5 s, a third of them for a paused group).

  | Beside an `INCR` | Failed, of 5,500 to 6,700 on healthy groups |
  | --- | --- |
  | `GET`, `MGET`, `MULTI` or `INCRBYFLOAT` within one group, 10 to 10,000 keys | 0 |
  | `MGET` across groups, of 10 keys each; of 10,000 | 242; 4 |
  | `MULTI` across groups, 1,000 keys each | 31 |
  | A script | 2,172, which is the first 1.6 s |

- **Open.** `TestBusyKeyOfAStalledGroupDelaysNoOtherKey` is still expected to fail. A command that began before the silence was known holds its keys until its timeout, and a script holds its connection.
- **Cost.** After an outage of 0.75 s, a multiplexed connection's commands on that group can be refused although it returns within their timeout.
- **Tests.** `TestSilentGroupDelaysNoOtherKey`, `TestSilenceIsConfirmedOnlyWhileTheGroupAnswersNothing`.
