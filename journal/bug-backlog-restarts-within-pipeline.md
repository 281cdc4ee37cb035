# The limit of a go-redis pipeline restarts within it

- **Found by** a model that tested the gateway, with overlapping pipelines of 40,000 commands of 64 bytes each.
- **Symptom.** A pipeline can outlast the timeout of go-redis, which resends it, so its first commands apply again.
- **Cause.** The protocol does not mark the end of a pipeline. A read that empties the socket and ends between two commands counts as one, and restarts the 4 s.
- **Open.** `TestPauseWithinAPipelineOfGoRedisKeepsItsLimit` is expected to fail. No fix was tried. The backlog could keep its start while
  replies are outstanding, as it does [while a byte is withheld](bug-sigterm-delays-slow-pipeline.md). That would not cover a gateway that has answered all of its input.
