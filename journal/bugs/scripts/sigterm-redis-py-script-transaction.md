# A shutdown separated a transaction of redis-py from its script

- **Found by** a model that tested the clients.
- **Symptom.** On 4 of 40 connections that a shutdown closed, a transaction applied its `INCR` on the next gateway, and got `NOSCRIPT` for its script.
- **Cause.** redis-py sends `SCRIPT EXISTS`, waits for the reply, and then sends the transaction. The shutdown withheld the last byte of that reply, took the
  resulting pause for the end of the client's work, and closed.
- **Fix.** The reply to a `SCRIPT` command of redis-py is not withheld, so the transaction follows at once. None of 40 connections then failed.
- **Second fix.** A model that tested the first found that redis-py encodes the pipeline after that reply. With 400,000 commands this outlasted the pause of 0.75 s.
  The connection now stays open for the first 6 s of the shutdown, like one with a write.
- **Tests.** `TestShutdownWithholdsNoScriptReplyFromRedisPy`, `TestShutdownWaitsForThePipelineAfterAScriptReply`.
- **Cost.** A shutdown takes 6 s if the last command of an idle redis-py connection was `SCRIPT`.
- **What stays.** A pipeline that starts later than that still reaches the next gateway without its script (`TestLateShutdownClosesAtAPauseAfterAScriptReply`).
  Its transaction is then [aborted](../redis/transaction-applies-without-loaded-script.md).
