# Incomplete `EVAL`s exceed a gateway's memory limit

- **Found by** a model that tested the [storing of every received script](refused-exec-uncached-script.md), in one run.
- **Symptom.** 1,200 connections each stopped within a source of 60 KB. They held 89 MB against a limit of 42 MB, and another client's `SET` of 100 KB was refused.
- **Cause.** That fix made `Parser.Discard` wait for the source, so each connection keeps up to 64 KiB.
- **Fix.** When memory is short, the parser waits only for a source of up to 8 KiB, and a complete source goes to the cache at once. A connection that has lost one
  cannot queue an `EVALSHA` of an unknown script, so no transaction of ioredis commits without its script.
- **Rejected on paper.** `NOSCRIPT` as that reply would make ioredis send the source again, but also run the script outside its transaction.
- **Cost.** Those transactions fail until the script is loaded, or the client reconnects. A pipeline whose replies are blocked still keeps a whole source.
- **Test.** `TestIncompleteEvalsKeepNoMemory`.
