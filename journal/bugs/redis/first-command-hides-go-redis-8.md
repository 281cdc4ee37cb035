# One first command hid go-redis 8 for the life of its connection

- **Found by** the author of the [abort](resend-recognition-fails-other-calls.md), and narrowed by a model tester. The rest is open as `uppercase-go-redis-8-resends`.
- **Symptom.** A pooled connection began with `Info(ctx, "server")`, or with `Do(ctx, "INCREX", ...)`. A later pipeline of over 3 s on it was resent, and applied again.
- **Cause.** Only the first command decided the library.
- **Fix.** An `info` with a section is no ready check of ioredis. And after an uppercase first command that is no handshake, a lowercase array in the first 4 KiB of any pipeline shows go-redis.
- **Second fix.** An uppercase `PING`, or a `CLIENT` other than `SETNAME` and `SETINFO`, no longer counts as a handshake, because an application may send those to its pool. `SELECT 0` replaces `PING` as the way to avoid the limit.
- **Cost.** Another client without a handshake that mixes the cases of its names gets the limit of 2 s. A lowercase name later in a bulk load does not count.
- **What remains.** Uppercase `Do`s alone are the bytes of `redis-cli --pipe` and redis-py 4, and a bare `Info` followed by typed commands is those of ioredis 5.6. These need no limit, and a limit fails their long pipelines.

| Option | Why not |
| --- | --- |
| Notice the close after 3 s, and refuse the resend | That is the removed mechanism: one connection's outcome depends on another's |
| A reply that only the parser of go-redis 8 rejects | Pushes and attributes also fail the other parsers of RESP2, and a changed status or integer changes their results |
| Let the first bare `info` report `loading:00`, after which only ioredis repeats it | From reading alone: a health check that compares that field would fail, and go-redis may call `Info` twice |
| Close the connection after a bare `info`, so that the pool replaces it | ioredis would reconnect for ever |
| The limit for every connection that has not shown another library | Built. `redis-cli --pipe` with 2,000,000 `INCR`s then failed after applying a part, and otherwise succeeds in 8.5 s (measured once each). The manual promises such a bulk load |
| After a bare `info`, end a late reply with another byte than a line feed, which ioredis does not check | From reading alone: it is no valid RESP, so it fails proxies and every other parser, and go-redis reads it only after its whole write |
| The 4 KiB of its writes | The kernel joins segments, and a proxy divides them anew |

The tests are `TestOldGoRedisIsRecognizedAfterItsFirstCommand`, and `TestOldGoRedisWithAnUppercaseFirstCommandHasAPipelineLimit` for the rest.

**No complete fix exists** while a command's outcome depends only on its own connection. Take one pipeline of uppercase commands that needs 4 s. Until 3 s, go-redis 8 and redis-py 4 send the same bytes and read each reply as it comes.
The gateway must end the call of the first before then, because it has one timeout for all replies, and must complete that of the second. It acts alike for both, so one of them fails.
The first difference is the close at 3 s, and the resend then comes on another connection. The same holds for a bare `info` and ioredis 5.6.
