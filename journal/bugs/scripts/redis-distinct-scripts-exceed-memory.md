# Queued EVALs kept evicted scripts in memory

- **Found by** a model that tested the Redis protocol.
- **Symptom.** 600 pipelines of scripts with distinct sources took the gateway to four times `--memory-mib`.
- **Cause.** Each queued job kept its compiled script, which the budget counted only while it was in the cache.
- **Fix.** A job keeps only its source, and [compiles it when it runs](redis-exec-script-cache-out-of-order.md). The scripts
  in use are bounded by the interpreters. The peak in that case is 302 MiB of 512.
- **Test.** `TestExpiredScriptIsNotCompiled` shows that a waiting job has compiled nothing. No test measures the resident size.
- **Cost.** None.
