# EVALSHA and SCRIPT FLUSH overtook an earlier EXEC

- **Found by** a model that tested the Redis protocol.
- **Symptom.** In one pipeline, `EVALSHA` got `NOSCRIPT` for a script that an earlier `EXEC` loaded, or that a later `SCRIPT
  FLUSH` removed.
- **Cause.** `EXEC` used the cache when it ran, and the other commands when they were parsed.
- **Fix.** Every script is resolved when its job runs, and `SCRIPT` waits for the earlier jobs.
- **Test.** `TestExecOutcomes/cache_order`.
- **Cost.** A cache lookup for each run of a job instead of one for each command.
