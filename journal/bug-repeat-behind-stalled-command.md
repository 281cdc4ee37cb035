# A repeat behind a stalled command of its connection gets no answer

- **Found by** a model that read the fix of a [participant's outage](bug-participant-outage-ages-record.md). It is open.
- **Symptom.** Three orders `MULTI; IDEMPOTENT n INCR a/sold; SET z/order<n> 1; EXEC` committed. The group of `z/` was then down for 62 s, with a retention of 20 s.
  A client pipelined a new order and the three repeats, and resent those that failed. The repeats got `ERR not applied` until their records had expired, and
  `a/sold` ended at 7. With the new order last, it ended at 4. Nothing applies twice within the retention, and the Go client orders no calls.
- **Cause.** A connection's commands on one key run in order. The new order keeps `a/sold` busy until its deadline, so `findRefusal` fails the repeats before
  they reach the coordinator, which would look up their records.
- **Designs,** rejected by reading and not built. Each looks up the record of a command that would be refused.
  - The lookup runs in the command's batch. `busyKeys` has only the last operation on a key, so the lookup's end would let a later write overtake the stalled one.
  - The lookup stays out of `busyKeys`. If the first call is still running, a later `GET` could miss the write that the repeat then reports.
  - The connection waits for the lookup. If the first key's own group is down, those waits use up the timeouts of its commands on healthy groups.
- **A fix** needs a queue of operations for each busy key. It must also pass scripts, `WATCH`, `SCAN` and large `DEL`s, behind which no command starts.
- **Test.** The expected failure `TestRepeatIsAnsweredBehindAStalledTransaction`.
