# A timeout reply is held for 100 ms, and go-redis resends

- **Found by** a model that tested the fix for [full receive buffers](backlog-restarts-within-pipeline.md), which caused it.
- **Symptom.** With `--timeout 2.9s`, go-redis 9.21 and a paused group, the `INCR` of a pipeline of 40 KB applied twice in 5 of 5 runs.
- **Cause.** An expired backlog waited 100 ms for more input before its last replies, although the client had been silent for 2.9 s.
- **Fix.** The wait ends 100 ms after the last read. The reply came within 2.91 s, and the `INCR` applied once, in 3 of 3 runs.
- **Cost.** The time in which the last commands are refused now counts towards the wait.
- **Test.** `TestExpiredPipelineDoesNotWaitForASilentClient`.
