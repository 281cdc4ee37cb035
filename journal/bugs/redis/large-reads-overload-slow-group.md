# Large reads answered an overload with more load

**Fixed in 0.3.0.** Large reads pass a gate, and lock no unchanged key after a shed operation; see [transaction-gates](../../design/transaction-gates.md). What follows describes 0.2.0.

- **Found by** a model that checked histories, as late replies and [slow recoveries](../replication/slow-recoveries.md) at `--capacity-limit 5000`.
- **Symptom.** Congestion collapse: the more clients sent large `MGET`s, the fewer keys the group returned.
- **Cause.** A read that has seen one change locks all its keys as soon as it lacks the time for eight more attempts. An overload makes every attempt
  that slow. The locks cost about seven passes over the keys, so the read then fails anyway, and its finishes cannot be shed.
- **First attempt.** It locked all keys early only if over eight have changed, and never without the time for four attempts.
- **Result.** One group at that artificial limit, one run of 8 s each. Every `MGET` includes three keys that share ten writes a second.

  | Keys | Clients | Keys returned a second, before | After |
  | --- | --- | --- | --- |
  | 150 | 1 | 6,059 | 6,051 |
  | 150 | 8 | 1,734 | 2,921 |
  | 150 | 32 | 330 | 3,323 |
  | 1,000 | 3 | 656 | 2,865 |
  | 1,000 | 8 | 0 | 792 |
  | 3,000 | 1 | 0 | 740 |

  Without a limit, `MGET`s of 40,000 and 65,000 written keys took as long as before, and none failed.
- **Undone,** because it made [large reads fail on a network with latency](transactions-large-mget-starves-with-latency.md), without any overload.
- **Second attempt.** The new rule only after a window of over a quarter of the timeout. The reads with latency succeeded again, but 32 clients of
  150 keys fell back to 650 keys a second, because their windows are faster than that. It was not kept.
- **Not tried.** The engine knows which operations a group has shed, but does not tell the read.
- **Test.** `TestLargeRead/a_slow_group`, an expected failure. It shows the needless locks, not the rate.
