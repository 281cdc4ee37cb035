# An old go-redis still resent a long pipeline

- **Found by** a model that tested the [limit for go-redis before 9.22](go-redis-3s-timeout-applies-twice.md).
- **Symptom.** Without any fault, the first `INCR` of a pipeline of 100,001 commands from a default go-redis 9.1 applied four times, in 3 of 3 runs.
  From 9.21, with `--timeout 2.9s`, it applied twice in 1 of 3.
- **Cause.** Both resend after 3 s. Version 9.1 sends no `CLIENT SETINFO`, so its pipelines had no limit. For 9.21 the limit was at least `--timeout`, which
  left too little time to refuse the rest.
- **Fix.** The gateway recognizes go-redis by its lowercase `hello`. ioredis sends that too, but then names itself or sends `info`.
  No command starts after the limit, and those that have started keep `--timeout`. Both cases then ended after 2.2 to 2.3 s and applied once, in 3 of 3 runs each.
- **Rejected on paper.** A limit for every unnamed client would fail their bulk loads, such as that of `redis-cli --pipe`. A deadline below `--timeout` would shorten
  the timeout of every single command.
- **Tests.** `TestUnnamedGoRedisIsRecognizedByItsHandshake` and `TestExpiredPipelineOfOldGoRedisStartsNoCommand`.
- **Cost.** The rest of a pipeline fails after 2 s for any go-redis 9 with `DisableIdentity`, and for ioredis with RESP3 if both its client information and its ready check are off.
  A `--timeout` above 4 s removes the limit.
- **Open.** go-redis 8 sends no handshake, so nothing tells its pipeline from a bulk load. An unnamed connection whose first command is `info` counts as ioredis.
  With a `--timeout` above 2 s, a stalled command still delays the refusal of the rest until that timeout, which can leave too little time.
- **Later.** The pipelines that showed it now [run in large batches](../../design/pipeline-dependencies.md). The resend of any other [is refused](slow-pipeline-applies-again.md).
