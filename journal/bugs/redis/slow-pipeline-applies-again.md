# A pipeline that outlasts its client's timeout applied again

The mechanism of this entry and its tests were [removed later](resend-recognition-fails-other-calls.md).

Fixed: the gateway [recognizes the resend](#the-fix) and answers `UNKNOWN`. The tests are `TestSlowPipelineAppliesOnce` and `TestSlowPipelinesAgainstValkey`.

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

## Options that were rejected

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

The small ones fail pipelines that work, and the others only move the size at which the bug occurs.

## The fix

**The rejection of the hash was wrong.** It assumed that the answer is a replayed reply or "not applied". `UNKNOWN` without running is true both for a resend and for an equal
pipeline, loses nothing silently, and no library retries it.

- Each connection hashes the first 512 bytes to 256 KiB of each pipeline, at doubling sizes. A scan lists those with a write that have run for a second.
- A later pipeline with such a prefix reads ahead, and asks the gateway that has the first one. If that connection was reset, the later pipeline is refused.
- **Each reset permits one refusal,** so a crashed client costs the equal pipelines of others one call, and an application's own retry runs. A refusal that is reset in turn permits the next.
- A refusal withholds its last byte, and ends at a pause of 0.75 s. So the next pipeline of a pooled connection is not refused.
  A [later fix](pause-hides-resend.md) changed these two rules.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which end counts? | A reset. A closed socket answers the next reply with one | Any FIN: a client that has closed only its direction still reads |
| The close waits behind unsent input | The resend waits until the first connection has survived a write, or has an empty socket | Refusing at once fails the equal pipelines of live connections |
| That takes longer than `--timeout` | Refuse | Running it: see the failure below. Waiting on: its own client times out, and then two attempts wait for one refusal |
| `redis.asyncio` closes only after it has sent everything, also after its timeout | A pipeline of redis-py 8 that is still being sent after 4 s makes equal ones of that library resends | Holding them until the first ends: the held attempts time out unnoticed, and then all run |
| A proxy forwards its buffers before the close. Behind the tests' proxy, 40 MB of go-redis 8 applied twice in 2 of 2 runs | The first connection reads up to 32 MiB ahead, while the resend waits for up to a second | Refusing whenever the first is still being sent: equal slow pipelines of live clients would fail |
| Another gateway | Lists of hashes on the relay ports, and one call on a match | A record in the store: each long pipeline would pay a read, and a stalled group is a cause of slow pipelines |
| Same host only? | No. A load balancer has several addresses, and one refusal for each reset bounds the harm | |
| The rest that the first attempt did not reach | Refused too | Running it: that must wait for the first attempt's end, and the call fails anyway |
| A pause of the sender looks like a start | The last four starts count, if 4 KiB lie between them. Input that precedes the last reply is no start | Only the last: a blocked sender with commands of 1,024 bytes would restart it at each read |

**A failure.** In the first version, 1 of 16 runs of the `EVAL` pipeline applied twice, at a host load of about 70 on 32 cores. It did not recur under tracing. Reading found two causes that fit:
the proof of an open connection used the start of a write instead of its end, and an undecided pipeline ran after `--timeout`. Both are changed.

Measured with the real libraries, one run each, on that host. Valkey applied the first six once; the last three did not run against it.

| Library | Pipeline | Applied | The call's result |
| --- | --- | --- | --- |
| go-redis 8 | 5,000 × (`INCR`, `SCAN`) | Once | `UNKNOWN` after 4 s |
| go-redis 8 | 2,500 × (`WATCH`, `MULTI`, `INCR`, `EXEC`) | Once | Likewise |
| go-redis 8 | 10,000 `EVAL`s on undeclared keys | Once | Likewise |
| go-redis 8 | 100 MB of `SET`s | Once | Success; no timeout |
| go-redis 9.24 | 300 MB | Once | `ERR not applied` for the rest; no timeout |
| `redis.asyncio` | 300 MB | Once | Success |
| go-redis 8 | 300 MB | Once | Its timeout, after three refused resends |
| go-redis 9.24 | 1 GB | Once | `ERR not applied` for the rest |
| `redis.asyncio` | 800 MB | Once | `UNKNOWN` after 58 s |

Behind a proxy that alternates between two gateways, three such pipelines of go-redis 8 applied once each. Four live clients of redis-py sent 12 equal pipelines of 1.1 to 2.4 s to two gateways,
and none was taken for a resend (both measured once, on a group with a capacity limit).

**Cost,** not measured. Each read hashes its bytes, for the first 256 KiB of a pipeline. A pipeline of 512 bytes or more takes an uncontended mutex, and one of 4 KiB one more `read`. A scan of the
connections runs four times a second. A client that always closes by a reset, as with `SO_LINGER` 0, has an equal pipeline refused if it closes within 6 s of a slow one.

**The time limit of go-redis 9 stays.** It no longer prevents a duplicate in the common case. But it gives each command its exact outcome, where a resend gets `UNKNOWN` for all, and it also holds
without relay ports.

**Gaps of the first fix,** measured with go-redis 8 on real processes. Valkey runs these pipelines in milliseconds.

| Case | Applied before | Change | After |
| --- | --- | --- | --- |
| 1,200 `SCAN`s and then an `INCR`. The first attempt reaches its write after its client has closed, so it was not listed when the resend began | 4 times | Pipelines are listed with or without a write, and a resend is checked at its first write. It waits for an older, abandoned one to write or end | At most once |
| SIGTERM during a slow pipeline, whose resend goes to another gateway | Twice, in 6 of 6 | The relay port closes last, once no abandoned pipeline is unclaimed or after 10 s | Once, in 6 of 6 |
| 700 different slow pipelines, resent to another gateway | Twice, in 188 | Beyond 512, a list has only first hashes. On a match the resend reads its whole prefix, and asks for each hash | Once, in all |
| A resend asks for a fingerprint that a later read of the first attempt has lengthened. That may be the unexplained failure above | Twice, in 1 of 300; the cause is from reading | Earlier fingerprints stay valid | Once, in 300 of 300 |
| 300 slow pipelines saturate a gateway of 64 MiB and two threads. A refusal times out, and the next resend precedes the scan that lists it | Twice, in up to 208 | A refusal joins the group of the first attempt at once | Twice, in 33 of 2,310 |

In the traces of those that remain, the gateway had not scanned for 3 s, so a waiting attempt was not listed. That was `resend-before-scan`, which is [fixed](resend-before-scan.md). Joining the group before the
wait would close those traces, but not that of a first attempt.

A scan on demand, whenever a check finds the last one too old, would remove only the first of these four causes. Each is from reading; tests with a manual clock showed the second and third.

| Cause | Proposed change |
| --- | --- |
| The local index is stale | A check scans first if the last scan began over two intervals before its pipeline; concurrent checks share that scan |
| The first attempt ends before any scan, so `recordEnd` finds no slow start | `recordEnd` lists the connection by its own age |
| The first attempt waits in the socket. Its age counts from the read, so it never becomes slow | Count the age from the kernel's receive time |
| The stalled gateway announces nothing, which its peers take for an empty list | Announce empty lists too, and query a peer whose list is stale |

**The check at the first write opened `resend-write-after-window`, now fixed.** An abandoned pipeline expired 10 s after its end, even if its resend had arrived and was still running its reads.
It now stays listed while an unchecked pipeline with its first hash runs on any gateway; announcements carry those hashes. The hashes alone of a peer's list would not do:
two abandoned records would retain each other forever. `maxAbandonedCount` still bounds the records, and a write pays one atomic load. Tests with a manual clock cover both the local and the peer case.
Arrival times are not compared, because a pause gives a pipeline a later start; so an equal pipeline that arrives during the retention can get the one `UNKNOWN`.
A peer's announcement takes up to a scan interval, which shortens the window for such a resend by 0.25 s, and a gateway that shuts down still waits only 10 s.

Looking ahead for a write was rejected on paper: fast reads pass any bounded distance before the list arrives. Refusing the resend of every abandoned pipeline would fail
read-only ones, whose retries work. A write command now pays one more comparison, and a read-only pipeline no longer looks up the index.

**ioredis 5.6 and iovalkey stay unrecognized,** so a busy one delays a shutdown by 7 s. They send no name, and their first command, `info`, has the same bytes as that of a go-redis 8 that
calls `Info` first. The profile of ioredis would close such a connection within a pipeline, exempt it from the refusal above, and wait 30 s for an idle one to close. A duplicate is worse than that delay.
