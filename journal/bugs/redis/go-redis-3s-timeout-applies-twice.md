# go-redis before 9.22 resent a long pipeline

- **Found by** a model that tested the gateway.
- **Symptom.** Without any fault, the first `INCR` of a pipeline of 100,001 commands from a default go-redis 9.21 applied four times, in 3 of 3 runs.
- **Cause.** A pipeline of go-redis expired after 4 s, for a default timeout of 5 s. Before 9.22 that timeout is 3 s.
- **Fix.** If `CLIENT SETINFO` names such a version, the limit is 2 s. The `INCR` applied once in 3 of 3 runs.
  A pipeline that is blocked in both directions is skipped after 1 s instead of 3 s; that was not run with a real client.
- **Test.** `TestPipelineLimitFollowsTheVersionOfGoRedis`.
- **Cost.** With those versions, the rest of a pipeline fails after 2 s, also if the application has raised `ReadTimeout`. A `--timeout` above 4 s removes the limit.
  A client that does not name its library needed [another fix](old-go-redis-resends-long-pipeline.md).
