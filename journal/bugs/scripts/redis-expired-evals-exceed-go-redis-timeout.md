# Expired EVALs were compiled, and go-redis resent its pipeline

- **Found by** a model that tested the Redis protocol.
- **Symptom.** Pipelines of 40,000 distinct scripts took 20 s, and go-redis applied each four times.
- **Cause.** The parser's goroutine compiled each script before anything checked its deadline.
- **Fix.** A script is [compiled when its job runs](redis-exec-script-cache-out-of-order.md), which an expired job does not.
- **Test.** `TestExpiredScriptIsNotCompiled`.
- **Cost.** An expired `EVAL` no longer puts its script in the cache.
