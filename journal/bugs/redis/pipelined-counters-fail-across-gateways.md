# Plain increments of shared counters fail if their connection also carries scripts or MGETs

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** Multiplexed connections, as of ioredis, on two or more gateways mix plain `INCR`s of shared counters with scripts or `MGET`s.
- **Symptom.** At 2,000 requests a second, up to 85% of their commands fail, far below the capacity.
- **Cause.** After eight dependencies each plain command becomes a job. An `INCR`, which cannot conflict at its group, becomes a read and a put under
  its revision, and conflicts with the rounds of every other gateway. The backlog keeps the combining on.
- **Fix.** A command that needs no record is no longer evaluated in the gateway. Its operations are steps of the round's commit, as those of an
  `EXEC` are, and its reply is built from their results. Only one that shared keys connect with a script, or with a command such as `APPEND`, still runs on
  the view. So do all commands of a round that uses the time, which locks its keys, and those that arrive while memory is short.
- **Options.**

  | Option | Outcome |
  | --- | --- |
  | End the combining at a conflict | On paper. Each script and each plain command then takes its own round trip, as in release 0.2.0, whose median was 30 s |
  | Decide for each operation instead of each command | On paper. A reply would mix results of two instants, for no case that was seen |
  | A queue for each request without scripts | Built. It isolates connections, but each then competes for the counters' locks with all others. Kept only for a request with a key on a silent group |

- **Result** (measured, on four shared cores, one run each). Of 32,000 commands of each workload none failed, at medians of 75 and 112 ms. A script that uses `TIME` beside the
  `INCR`s failed none of 20,000 in two runs, at 317 and 837 ms.
- **Cost.** A round has at most 1,024 such operations, where a view merged 4,096 into one write. If their results exceed 4 MiB, it is halved and repeated.
- **What remains.** With 32 connections on those cores, half of whose time the host took, the `MGET`s failed by 35% even with the `INCR`s on other connections. A read
  of changing keys on several groups takes locks. On 32 quiet cores those connections failed nothing at 4,000 requests a second, before or after, at medians of 4 to 8 ms.
  One of three runs with `TIME` in the script had 208 ms after the change, and none of three before.
- **Tests.** `TestCombinedIncrementDoesNotConflictWithOtherIncrements`, `TestPlainCommandsOfCombinedPipelines`,
  `TestScriptsFollowThePlainJobsOfTheirRequestInFewRounds`, `TestDirectJobOnASilentGroupJoinsNoEarlierJob`.
