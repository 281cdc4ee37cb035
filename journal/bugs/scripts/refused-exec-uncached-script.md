# After a refused EXEC, transactions of ioredis ran without their script

- **Found by** a model that tested the clients.
- **Symptom.** The first `multi().incr(...).script(...).exec()` of a connection timed out. The next 20 applied their `INCR`, and got `NOSCRIPT` for the script.
- **Cause.** A script entered the cache only when it ran. ioredis sends the source once for each connection, and ignores `NOSCRIPT` within `EXEC`.
- **Fix.** The gateway stores the source of each `EVAL` when it parses, skips or discards the command, and `EVALSHA` compiles one when it needs it. Compiling at the refusal would make an
  [expired backlog](redis-expired-evals-exceed-go-redis-timeout.md) slow again. The compiled script replaces the source.
- **First attempt.** It stored the sources of go-redis too. The refusal of 640,000 distinct scripts then took over 2 s instead of 0.4 s, beyond that client's timeout.
- **Second attempt.** Only a job that failed stored its sources. A model that tested it found that an `EXEC` after a timed-out `WATCH` creates no job: the next
  300 transactions ran without their script. `EXECABORT`, `DISCARD`, and skipped or discarded commands had the same gap.
- **Tests.** `TestScriptOfARefusedCommandRunsByItsDigest`, `TestScriptOfEveryReceivedEvalRunsByItsDigest`.
- **Cost.** A second SHA-1 and cache lookup for each `EVAL`, and a copy of each new source within the cache's limit. A command is discarded only after its source
  has arrived, so a connection buffers up to 64 KiB of source even while memory is short. `EVALSHA` finds scripts for which Valkey replies `NOSCRIPT`.
- **Limit.** Nothing is stored before `AUTH`, for go-redis, or outside `MULTI` for an unnamed client with the handshake of go-redis. An eviction still removes a script.
