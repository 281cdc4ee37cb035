# One GET on a stalled group failed later transactions on healthy groups

- **Found by** a model that tested the Redis protocol.
- **Symptom.** Behind one `GET` on a paused group, half of 500 pipelined `MSET`s on another group expired.
- **Cause.** Finished batches that waited for their turn to reply counted as running. From 128 on, each further batch waited for a
  poll interval.
- **Fix.** A connection waits only for unfinished operations, and not for those that have stayed silent behind a batch that is a
  quarter of the timeout old. The size of the queue is a running total, because it can now hold thousands of batches.
- **Test.** `TestHealthyCommandsApplyBehindAStall`.
- **Cost.** None.
