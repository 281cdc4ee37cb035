# A healthy cluster refuses an unsaturated stream of go-redis or unnamed ioredis

- **Found by** a model that tested the fixes for [full receive buffers](backlog-restarts-within-pipeline.md) and [old go-redis](old-go-redis-resends-long-pipeline.md), which caused it.
- **Symptom.** 200 callers on one connection each sent 10 KB every 100 ms, and an fsync took 3 ms. 24% of the commands expired for go-redis with `FullDuplex`, and 67% for
  ioredis with `disableClientInfo` and `enableReadyCheck: false`.
- **Cause.** Any burst of 32 KiB counted as a full receive buffer, so the backlog never restarted. Once it had expired, only 100 ms of silence ended the refusals.
- **Fix.** Input is a stream if four consecutive reads that empty the socket end between two commands, less than 100 ms apart. An expired backlog waits for more input
  only within three reads of a burst. Both streams then had no error, in one run each.
- **Failed attempts.** With a wait after any burst of the last 100 ms, 200 callers without a delay had 78% errors, against 2% with the fix. With no wait after a small read of a stream,
  4 of 24 long pipelines behind a proxy applied again, against none with the fix. Each is one run on a loaded machine.
- **Cost.** A pipeline can imitate a stream if its commands are fast and the TCP window always ends between two of them. Its [limit then restarts](backlog-restarts-within-pipeline.md#open).
- **Test.** `TestFullDuplexStreamOfBurstsDoesNotExpire`.
- **Limit.** A [saturated stream](full-duplex-stream-expires.md) still expires, also one of such an ioredis, whose handshake is that of go-redis 9.1.
