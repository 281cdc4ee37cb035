# A pipeline that outlasts its client's timeout applies again

Open. `TestSlowPipelineAppliesOnce` is expected to fail.

## Problem

Three libraries have one timeout for a whole pipeline, and then resend it. Without any fault, these applied once on Valkey and more often on the gateway
([measured](asyncio-send-times-out.md), one run each on a busy host):

| Library | Pipeline | Why the gateway misses the timeout |
| --- | --- | --- |
| go-redis 8, 3 s | About 10,000 commands with `WATCH`, `SCAN` or scripts on undeclared keys; by the code, also `IDEMPOTENT` between scripts | Each costs a round trip |
| go-redis 8 | 100 MB of `SET`s | It runs 60 MB/s, and has no time limit for a client without a handshake |
| go-redis 9, 3 or 5 s | 300 MB of `SET`s | It has a second to refuse the rest, at 450 MB/s at best |
| `redis.asyncio` of redis-py 8, 5 s | Over 64 MiB | It reads no more ahead |

**A wrong classification.** The guarantees listed these as limits, because a bulk load sends the same bytes and must not be cut short. That only rules out a time limit for all. Both histories
accept the same answer, which Valkey gives: run everything in time. So this is a bug.

The test has a client that behaves like go-redis 8. Its group has an artificial capacity limit, so that the result does not depend on the machine. It covers only the first row.

## Options

All are on paper unless they say otherwise.

| Option | Closes | Cost |
| --- | --- | --- |
| A 2 s limit for each unnamed client, from its first write other than a plain `SET` | Row 1. A prototype applied 100,000 commands on one key once, in three runs | Bulk loads of `SET ... EX`, `MSET` or `INCR` fail, and need an option. It is another guess |
| That limit from the first command | Rows 1 and 2 | It refused 828,818 of the 1.5 million `SET`s of `redis-cli --pipe` (measured, one run) |
| That limit only after many commands that cost round trips | Row 1 | Such pipelines of redis-py 4, ioredis 5.6 and redis-cli fail, and they work today. Scripts show an undeclared key only when they run |
| `WATCH`, `SCAN` and `IDEMPOTENT` as jobs, and undeclared keys loaded for many scripts at once | Row 1, up to a larger size | Watches, cursors and idempotency records in the view; speculative runs of scripts. It changes commits, so it needs a model |
| Several batches of a connection in flight | Rows 2 to 4, up to a larger size | A bulk load takes more of a busy group. Replication and `fsync` stay slower than memory |
| Skip the rest of an expired pipeline without copying its values | Row 3, up to the link's speed | A second path through the parser. The refusals must still be written in the same second |
| End a pipeline of go-redis earlier as its bytes grow | Row 3, up to a larger size | Pipelines fail that end in time today. The size of the rest is unknown |
| Read ahead to a temporary file | Row 4 | The gateway needs a disk, a quota and encryption of the file |
| Refuse the rest of a pipeline of redis-py 8 beyond 64 MiB | Row 4, up to the speed of refusals | Synchronous redis-py has the same handshake, and its large pipelines work today |
| Recognize a resend by a hash of its first bytes, after a connection closed with unread replies | Nothing safely | A second, equal pipeline would be lost or refused |
| Run nothing until the whole pipeline has arrived | Nothing | The protocol marks no end, and the replies are still late |

None is both small and safe: the small ones fail pipelines that work today. The next steps are jobs for row 1 and the skipping for row 3, which take nothing from any client.
