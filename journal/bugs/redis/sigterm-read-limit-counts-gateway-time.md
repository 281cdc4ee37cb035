# A shutdown cut a pipeline that had only waited for the gateway

- **Found by** a model that tested the clients.
- **Symptom.** After a SIGTERM, redis-py resent a large pipeline, and its `INCR` applied twice without an error. That took `--timeout 10s` and a paused group,
  a gateway that paused for 7 s, or 700,000 `SET`s of 1,000 bytes.
- **Cause.** A shutdown reads input without a pause for 7 s, because it may be an endless stream. That included the time in which the gateway did not read.
- **Fix.** The input of redis-py always ends, so only its silence counts. For other clients that resend whole pipelines, the limit is at least 3 s after `--timeout`.
  All three cases applied once in 3 of 3 runs.
- **Tests.** `TestShutdownReadsAPipelineOfRedisPyToItsEnd` and `TestShutdownReadsAPipelineAfterALongTimeout`.
- **Cost.** A shutdown lasts as long as a pipeline of redis-py with a write, and up to 30 s longer if that client stops reading.
- **Limit.** Other clients can stream endlessly, so a pause of the gateway still counts for them.
  That is a [stated limit](../../../docs/reference/guarantees.md#resends-of-redis-clients), which `TestShutdownReadsOnlyRedisPyBeyondItsLimit` shows.
