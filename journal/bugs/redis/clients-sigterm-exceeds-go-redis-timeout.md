# SIGTERM delayed a long pipeline's last byte beyond the timeout of go-redis

- **Found by** a model that tested the clients.
- **Symptom.** A pipeline of 100,000 commands ran into the limit of 4 s during a shutdown. go-redis timed out after 5 s and resent it, so its first
  commands applied twice in 8 of 8 runs.
- **Cause.** The [withheld byte](redis-sigterm-cuts-pipeline-between-writes.md) added at least 0.75 s to the 4.3 s that the pipeline took.
- **Fix.** After a backlog of go-redis that has lasted 3.25 s, nothing is withheld. All further commands get
  [`READONLY not applied`](clients-sigterm-short-delay-applies-twice.md) instead, which needs no pause. None of 8 runs applied twice.
- **Rejected on paper.** An earlier expiry during a shutdown: the signal can come after it.
- **Test.** `TestShutdownWithholdsNothingFromALongPipelineOfGoRedis`.
- **Cost.** If such a pipeline had only paused, its remaining commands fail.
