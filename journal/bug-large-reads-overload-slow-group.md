# Large reads answered an overload with more load

- **Found by** a model that checked histories, as late replies and [slow recoveries](bug-slow-recoveries.md) at `--capacity-limit 5000`.
- **Symptom.** Congestion collapse: the more clients sent large `MGET`s, the fewer keys the group returned.
- **Cause.** A read that had seen one change locked all its keys as soon as it lacked the time for eight more attempts. An overload makes every attempt
  that slow. The locks cost about seven passes over the keys, so the read then failed anyway, and its finishes cannot be shed.
- **Fix.** It locks all keys early only if over eight have changed, and never without the time for four attempts.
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
- **Cost.** A slow read with few changes makes one more attempt before it locks all keys.
- **What remains.** Concurrent reads share the capacity evenly. If their three passes together exceed the timeout, as in the fifth row, most fail,
  and their work is wasted. No write of another key failed, before or after.
- **Test.** `TestSlowLargeReadLocksAllKeysOnlyIfThatHelps` checks the decision, and fails with the former rule.
