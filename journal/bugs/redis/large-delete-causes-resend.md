# Concurrent large DELs outlast the timeout of redis-py 8, which then resends their pipelines

- **Found by** a model tester of Redis clients, on real processes. It used redis-py 7.4 with the timeout, retries and version of 8.
- **Trigger.** Several clients each pipeline an `INCR` and a `DEL` of 60,000 keys, on a healthy cluster and a fast link.
- **Symptom.** With 12 clients, 7 applied their `INCR` two to four times, and with 8 clients 2 did. None got an error, and some `DEL`s that had removed all keys replied 0.
  Valkey applied each once, in 0.5 s. So did the gateway with 2 clients.
- **Cause.** A large `DEL` extends its deadline by its progress and by its waits for other large commands, up to `backlog.getMaxDeadline`. That has no limit for redis-py,
  whose `pipelineLimit` is 0. `runLargeDelete` writes nothing meanwhile, so the client's read times out after 5 s.
- **Status.** Open. A possible fix: bound `MaxDeadline` of a bulk call by `callTimeout`, less a margin, from the last write to the client. Large reads get the same `MaxDeadline`, but 30 concurrent `EXISTS` ended within 3.6 s.
- **Test.** `TestLargeDeleteEndsBeforeTheTimeoutOfRedisPy`, marked as expected to fail. It checks only the bound.
