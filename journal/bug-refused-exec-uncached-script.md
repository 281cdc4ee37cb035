# After a refused EXEC, transactions of ioredis ran without their script

- **Found by** a model that tested the clients.
- **Symptom.** The first `multi().incr(...).script(...).exec()` of a connection timed out. The next 20 applied their `INCR`, and got `NOSCRIPT` for the script.
- **Cause.** A script entered the cache only when it ran. ioredis sends the source once for each connection, and ignores `NOSCRIPT` within `EXEC`.
- **Fix.** A job that fails stores the sources of its scripts, and `EVALSHA` compiles one when it needs it. Compiling at the refusal would make an
  [expired backlog](bug-redis-expired-evals-exceed-go-redis-timeout.md) slow again. All 20 transactions ran their script in 3 of 3 runs.
- **First attempt.** It stored the sources of go-redis too. The refusal of 640,000 distinct scripts then took over 2 s instead of 0.4 s, beyond that client's timeout.
- **Test.** `TestScriptOfARefusedCommandRunsByItsDigest`.
- **Cost.** A SHA-1 for each refused `EVAL`, and a copy of each new source within the cache's limit.
- **Limit.** An `EXEC` that returns null or `EXECABORT` stores nothing, as in Valkey.
