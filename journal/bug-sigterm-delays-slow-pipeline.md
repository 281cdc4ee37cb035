# On a slow link, SIGTERM delays a pipeline beyond the timeout of go-redis

- **Found by** a model that read the [previous fix](bug-clients-sigterm-exceeds-go-redis-timeout.md).
- **Symptom.** A proxy delivered a pipeline of 10,001 `INCR`s over 4.5 s. With a SIGTERM after 1 s, go-redis resent it, and it applied twice in 3 of 3 runs.
- **Cause.** Whenever a segment ended between two commands, the gateway had no backlog and took the next command for a new pipeline.
  So the pipeline never seemed long, and its last byte was withheld.
- **Fix.** go-redis starts no pipeline while a byte is withheld, so its backlog then keeps its start. None of 3 runs applied twice.
- **Test.** `TestShutdownWithholdsNothingFromASlowPipelineOfGoRedis`.
- **Cost.** From 3.25 s on, the rest of such a pipeline may get `READONLY not applied`: 1,168 commands in those runs.
- **Open.** Before the signal nothing is withheld, so the gateway cannot tell one slow pipeline from a series of short ones. A pipeline that takes
  about 4.2 to 5 s still applies twice if the signal comes in its last 3.25 s, as it did with a SIGTERM after 3.5 s.
  `TestLateShutdownWithholdsNothingFromASlowPipelineOfGoRedis` expects that.
- **Rejected on paper.** Counting from the last long pause of the input. Every busy client would then be refused at once, also in the middle of a short pipeline.
