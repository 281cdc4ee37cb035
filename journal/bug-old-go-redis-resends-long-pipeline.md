# An old go-redis can still resend a long pipeline

- **Found by** a model that tested the [limit for go-redis before 9.22](bug-go-redis-3s-timeout-applies-twice.md). It is open.
- **Symptom.** Without any fault, the first `INCR` of a pipeline of 100,001 commands from a default go-redis 9.1 applied four times, in 3 of 3 runs.
  From 9.21, with `--timeout 2.9s`, it applied twice in 1 of 3.
- **Cause.** Both resend after 3 s. Version 9.1 sends no `CLIENT SETINFO`, so its pipelines have no limit. For 9.21 the limit is at least `--timeout`, which
  leaves too little time to refuse the rest.
- **Rejected on paper.** A limit for every unnamed client would fail their bulk loads, such as that of `redis-cli --pipe`. A limit below `--timeout` would shorten
  the timeout of every single command, also for an application that has raised `ReadTimeout`.
- **Test.** The expected failure `TestPipelineOfOldGoRedisExpiresBeforeItsResend`.
