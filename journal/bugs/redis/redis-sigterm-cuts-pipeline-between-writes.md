# SIGTERM cut a pipeline between two of its writes

- **Found by** a model that tested the Redis protocol.
- **Symptom.** A pipeline of 4,000 `INCR`s, written in parts 5 ms apart, was closed after some parts. redis-py resent all of it.
- **Cause.** The gateway closed as soon as its socket was empty between two commands. The protocol does not mark the end of a
  pipeline.
- **Fix.** During a shutdown the gateway withholds the last byte of its replies until the input pauses, so no client starts its
  next pipeline unnoticed. After a pipeline with a write it then releases the byte, and closes only if new input follows at once
  twice in a row, which it does not run, or after 6 s of silence or of the shutdown. A writer's connection within `WATCH` or
  `MULTI` is not closed at all, and the process waits for it.
- **Tried.** A first version closed after a pause of 750 ms, and closed every connection after 7 s. That still cut a client with a
  long garbage collection, and dropped a `WATCH`. Withholding the byte for longer would cause the clients' own timeouts, and so
  resends.
- **Open.** A client that pauses for over 6 s within a pipeline looks like an idle one, and one that writes for 7 s without a
  pause like an endless stream. A gateway that is to exit has to close both. A second signal or SIGKILL is a
  [crash](history-redis-resend-applies-twice.md).
- **Test.** `TestShutdownClosesOnlyBetweenPipelines`, `TestShutdownWaitsForAPausedPipelineWithAWrite` and
  `TestShutdownWaitsForTransactions`.
- **Cost.** A shutdown takes up to 6 s if a connection has written recently, and has no limit while one holds a `WATCH`. In that
  time each round trip of go-redis, redis-py or Jedis takes up to 1.1 s.
