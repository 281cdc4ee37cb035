# On a slow link, SIGTERM delays a pipeline beyond the timeout of go-redis

- **Found by** a model that read the [previous fix](clients-sigterm-exceeds-go-redis-timeout.md).
- **Symptom.** A proxy delivered a pipeline of 10,001 `INCR`s over 4.5 s. With a SIGTERM after 1 s, go-redis resent it, and it applied twice in 3 of 3 runs.
- **Cause.** Whenever a segment ended between two commands, the gateway had no backlog and took the next command for a new pipeline.
  So the pipeline never seemed long, and its last byte was withheld.
- **Fix.** go-redis starts no pipeline while a byte is withheld, so its backlog then keeps its start. None of 3 runs applied twice.
- **Test.** `TestShutdownWithholdsNothingFromASlowPipelineOfGoRedis`.
- **Cost.** From 3.25 s on, the rest of such a pipeline may get `READONLY not applied`: 1,168 commands in those runs.

## A signal late in the pipeline

- **Symptom.** Before the signal nothing is withheld, so the gateway cannot tell one slow pipeline from a series of short ones. With a SIGTERM after 3.5 of 4.5 s, or
  after 1.8 of 2.5 s for go-redis 9.21, the pipeline still applied twice in 6 of 6 runs.
- **Fix.** The gateway assumes the slow pipeline: it counts from the last pause of 750 ms. None of 6 runs applied twice.
- **Wrong guess.** That was first rejected on paper, because every busy client is then refused at once. Such a client gets the same refusal 2 s later anyway. Over
  11 restarts under nine kinds of go-redis calls, 73 transactions got `READONLY` with the fix and 74 without it. No other call failed.
- **Test.** `TestLateShutdownWithholdsNothingFromASlowPipelineOfGoRedis`.
- **Cost.** If a pipeline of a busy client pauses for 100 ms between two commands just after the signal, its rest gets `READONLY not applied`.
- **Limit.** A pipeline that itself pauses for 750 ms still [looks like two](backlog-restarts-within-pipeline.md).
