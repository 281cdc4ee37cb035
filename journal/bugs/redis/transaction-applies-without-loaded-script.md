# After a shutdown, a transaction of redis-py applied without its script

- **Found by** a model that audited the stated limits.
- **Symptom.** redis-py loads its scripts, and then sends `MULTI`, `EVALSHA` and `EXEC`. If the gateway closed in between, the next one answered that script with `NOSCRIPT`, and applied the other commands.
- **Cause.** Each gateway has its own cache, and as in Redis a command that fails within `EXEC` undoes no other.
- **Fix.** A queued `EVALSHA` of redis-py whose script is missing gets `NOSCRIPT` at once, and aborts the transaction. The library raises the same `NoScriptError`, but nothing has applied.
  That also covers a crash, and an eviction before the command arrives. A transaction with its own `SCRIPT` command is exempt.
- **The same mistake elsewhere.** ioredis sends a source once on each connection, and ignores `NOSCRIPT` within `EXEC`, so an eviction had the same effect. Its transaction is now aborted with `ERR not applied`,
  because `NOSCRIPT` would make it run the script alone. That includes each client that may be an ioredis without a name, and so go-redis 8.
- **Options.** Asking the other gateways for the source would make a command depend on their health, and the one that has it is shutting down.
- **Cost.** Such a transaction differs from Valkey, which applies its other commands. One of ioredis keeps failing until the script is sent again.
- **Tests.** `TestTransactionOfRedisPyDoesNotApplyWithoutItsScript` and `TestTransactionOfIORedisDoesNotApplyWithoutItsScript`.
