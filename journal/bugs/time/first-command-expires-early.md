# A single MGET times out before its timeout

- **Found by** a model that tested the [fix for old go-redis](../redis/old-go-redis-resends-long-pipeline.md), which caused it.
- **Symptom.** With `--timeout 4s`, an `MGET` of a value of 300 KB got `ERR not applied: timed out` after a pause of 2.3 s.
- **Cause.** No command starts after the limit of 2 s. The second attempt, with memory for the values, counted as a start.
- **Fix.** That attempt keeps the deadline of a started command.
- **Cost.** Such attempts can delay the refusal of a pipeline's rest until `--timeout`, as first attempts can.
- **Test.** `TestExpiredPipelineOfOldGoRedisStartsNoCommand`.
