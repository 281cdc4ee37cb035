# SIGTERM cuts the short pipelines of a busy go-redis on a slow link

- **Found by** a model that tested the [fix for a late signal](sigterm-delays-slow-pipeline.md), which caused it.
- **Symptom.** At 10 Mbit/s, the rest of a pipeline of 5,000 commands got `READONLY not applied` at 13 to 15 of 16 signals.
- **Cause.** Every busy connection counted as a slow pipeline, and the first TCP segment that ended between two commands as its end.
- **Fix.** Before it refuses a connection whose backlog is young, the gateway waits for input until 100 ms after the last read. No pipeline failed in 8 restarts.
- **Cost.** The last replies before the refusal take up to 100 ms longer.
- **Test.** `TestShutdownWaitsForTheRestOfAShortPipelineOfGoRedis`.
