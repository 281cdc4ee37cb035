# The refusals of an expired pipeline blocked go-redis until it resent

- **Found by** a model that tested the clients.
- **Symptom.** Without any fault, the first `INCR` of a pipeline of 700,000 `SET`s of 1,000 bytes applied four times, in 4 of 4 runs.
- **Cause.** go-redis reads only after it has written everything, so the refusals blocked the gateway's write from 4 s on. The gateway read 64 MiB ahead, and
  then waited 3 s before it skipped commands. The client's write timed out at 5 s.
- **Fix.** An expired backlog is skipped without that delay. Three pipelines of up to 1 GB applied once.
- **Test.** `TestExpiredPipelineIsSkippedWithoutADelay`.
- **Cost.** Commands that need no group, such as `PING`, are refused too in the skipped part.
- **Limit.** The client still resends if the network cannot carry the rest within its `WriteTimeout`.
