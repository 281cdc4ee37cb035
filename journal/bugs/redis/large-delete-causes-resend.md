# Concurrent large DELs outlasted the timeout of redis-py 8, which then resent their pipelines

- **Found by** a model tester of Redis clients, on real processes. It used redis-py 7.4 with the timeout, retries and version of 8.
- **Trigger.** Several clients each pipeline an `INCR` and a `DEL` of 60,000 keys, on a healthy cluster and a fast link.
- **Symptom.** With 12 clients, 7 applied their `INCR` two to four times, and with 8 clients 2 did. None got an error, and some `DEL`s that had removed all keys replied 0.
  Valkey applied each once, in 0.5 s. So did the gateway with 2 clients.
- **Cause.** A large `DEL` extends its deadline by its progress and by its waits for other large commands, up to `backlog.getMaxDeadline`. That had no limit for redis-py,
  whose `pipelineLimit` is 0. `runLargeDelete` wrote nothing meanwhile, so the client's read timed out after 5 s.
- **Fix.** Every deadline of a connection of redis-py 8 ends 4 s after its last reply, so that covers large reads too. A command keeps `--timeout` from its last byte, because its transfer is not part of the client's read.
- **The same mistake elsewhere,** from the code. A large `DEL`, `PUBSUB` and `FEED.SNAPSHOT` wait outside the batches, where nothing read ahead or aborted. So a `DEL` blocked the write of the rest of its pipeline,
  and three `PUBSUB`s that each time out outlasted go-redis 8, also in a short pipeline. These waits now share `abort.monitorWait`, which aborts a pipeline with a write 0.5 s before its client's timeout.
- **Result.** Measured once each on four cores, with 12 clients: before, 9 applied their `INCR` two to five times, within 25 s. Afterwards each applied it once, within 4.7 s, and 8 of the `DEL`s failed.
- **Cost.** A large command of redis-py 8 that needs over 4 s fails, also if the client has a longer timeout. A `--timeout` above 4 s removes that limit.
- **Not covered.** `FEED.READ`, whose `BLOCK` needs a client timeout that the gateway does not know, and subscriptions.
- **Tests.** Those of `abort_wait_test.go`.

| Option, rejected on paper | Why |
| --- | --- |
| Send a byte now and then, which restarts the timeout | `redis.asyncio` has one timeout for each whole reply, and the same handshake |
| Only abort at 4.5 s | The `DEL` would have an unknown outcome, and the other commands no replies |
| A timer that aborts, whatever the connection is waiting for | It would race with the connection for the socket, and cost each pipeline a timer |
