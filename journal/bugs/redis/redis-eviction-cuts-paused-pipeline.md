# Eviction could close a pipeline that had only paused

- **Found by** the model that fixed the same mistake in [a shutdown](redis-sigterm-cuts-pipeline-between-writes.md), by
  reading the code.
- **Symptom.** At `--max-connections`, a client that paused for 1.2 s after a write could lose its connection, and resend that
  write. It was not seen with a real client.
- **Cause.** A connection counted as idle as soon as its replies were written.
- **Fix.** After a write it does so only once it has been silent for 6 s.
- **Test.** `TestEvictionWaitsForAPipelineWithAWrite`.
- **Cost.** At the limit, a new client is refused while every connection has written in the last 7.2 s or is busy.
