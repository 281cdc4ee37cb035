# A repeat behind a stalled command of its connection got no answer

**Fixed in 0.3.0.** A repeat for which no lookup can start renews its record; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that read the fix of a [participant's outage](participant-outage-ages-record.md).
- **Symptom.** Three orders `MULTI; IDEMPOTENT n INCR a/sold; SET z/order<n> 1; EXEC` committed. The group of `z/` was then down for 62 s, with a retention of 20 s.
  A client pipelined a new order and the three repeats, and resent those that failed. The repeats got `ERR not applied` until their records had expired, and
  `a/sold` ended at 7. With the new order last, it ended at 4. Nothing applies twice within the retention, and the Go client orders no calls.
- **Cause.** A connection's commands on one key run in order. The new order keeps `a/sold` busy until its deadline, so `findRefusal` fails the repeats before
  they reach the coordinator, which would look up their records.
- **Designs,** rejected by reading and not built. Each looks up the record of a command that would be refused.
  - The lookup runs in the command's batch. `busyKeys` has only the last operation on a key, so the lookup's end would let a later write overtake the stalled one.
  - The lookup stays out of `busyKeys`. If the first call is still running, a later `GET` could miss the write that the repeat then reports.
  - The connection waits for the lookup. If the first key's own group is down, those waits use up the timeouts of its commands on healthy groups.
- **Fix.** A command with `IDEMPOTENT` that would be refused looks up its record in its own batch. Each key has a queue of such lookups beside its entry in `busyKeys`,
  and a later command waits for both. A write of one key is looked up by stating the largest attempt age, with which no group applies it.
  A script or a `WATCH` uses up the timeout of the commands behind it, so the lookup of an expired command gets an eighth of the timeout more, at most 188 ms.
- **Result.** Twelve connections pipelined 3 or 300 repeats, of transactions or of single writes, behind an order, an `APPEND` or a `WATCH`, during the same outage.
  Before, every repeat applied twice. With the fix, each was answered in its first round.
- **Tests.** `TestRepeatIsAnsweredBehindAStalledTransaction`, `TestRefusedRepeatIsAnsweredFromItsRecord` and `TestKeyIsBusyUntilItsOperationAndLookupsHaveFinished`.
- **Cost.** A log entry for each such command. If the record's group is down, the lookup keeps the command's keys busy until its deadline.
  The reply can follow `--timeout`: 300 transactions behind a `WATCH` took 1.9 s, because prompt answers do not count towards the timeout of a long pipeline.
- **Limit.** No lookup starts after the limit of a go-redis pipeline or of a shutdown.
