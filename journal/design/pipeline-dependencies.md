# Pipelines whose commands depend on each other

## Problem

Two libraries applied a pipeline several times with default settings and no fault, where Valkey applied it once.

- **redis-py 8** has 5 s for each read, and ten retries. The gateway assumed that it had no timeout, and held finished replies until it
  had 128 KiB of them or had run 256 KiB of input. A review measured 1, 4 and 11 applications of 10,000 pairs of `INCR` and `EVAL`.
- **go-redis 8** resends after 3 s, and sends no handshake by which it could get a time limit.

Both needed a slow pipeline. Each change between plain commands and scripts cost three round trips, a chain ended after eight reads of its key, and
a transaction waited for each earlier command on its keys.

## Options

| Option | Outcome |
| --- | --- |
| Flush after 250 ms | Ended the resends of redis-py in the review's three runs. It leaves go-redis 8, and a blocked send |
| A 2 s limit for each unnamed client, from its first write other than a plain `SET` | A prototype applied once. Rejected: it is another guess, and fails bulk loads of `SET ... EX` that work today |
| A long chain as a transaction on one key | On paper. It never conflicts, but helps only reads between writes, and needs a second path for large values |
| Plain commands join the previous transaction | On paper. Two interleaved sets of keys would still take a round trip each |
| Every command after a script becomes a job | On paper. `EVAL; INCR hot` would turn an increment that never conflicts into a compare-and-set |
| **After eight dependencies, plain commands become jobs** | Chosen. One mechanism covers all three waits, and short pipelines are unchanged |

Four further rules keep what plain commands promise:

- **Jobs without a script are divided by their keys** into separate requests, and are ordered with other batches by key. So a stalled group still
  delays no command on another. Commands that share a key, or lie between scripts, do fail together.
- **A batch has up to 4,096 jobs, and postpones the rest** once it has 4 MiB of replies, has used a quarter of its timeout, or has run 256 jobs while others
  wait. An adaptive size was rejected on paper: fast jobs followed by slow ones would expire on a healthy cluster.
- **Combining ends after 128 distinct keys,** until the next dependency. Otherwise one script would make a bulk load run in serial rounds.
- **A round copies a value once** for all its `APPEND`s and `SETRANGE`s. Each used to copy it twice, which is quadratic.

## Results

Measured with go-redis 8 on loopback, one group, fsync, and a busy 32-core host. Valkey has its defaults, so no fsync. Times include the client's start,
and are the range of three runs. The resends of the old gateway are from one run.

| Pipeline | Valkey | Before | After |
| --- | --- | --- | --- |
| 50,000 × (`INCR`, `GET`) | 0.11–0.15 s | applied 4 times | 0.40–0.49 s |
| 10,000 × (`INCR`, `APPEND`) | 0.03–0.04 s | applied 4 times | 0.11–0.12 s |
| 10,000 × (`INCR`, `EVAL`) | 0.06 s | applied 4 times | 0.16–0.17 s |
| 10,000 × (`MSET`, `GET`) | 0.04 s | applied 4 times | 0.10–0.12 s |
| 10,000 × (`SET` of a new key, `EVAL`) | 0.08–0.10 s | applied 4 times | 0.46–0.48 s |
| 20,000 `EVAL`s on one key | 0.12 s, one run | 0.40–0.46 s | 0.21–0.22 s |
| 20,000 `APPEND`s on distinct keys | 0.06 s, one run | 0.46–0.65 s | **0.70–0.95 s** |

The last row is the cost of a request for each key. A million commands of the first three kinds took 3.5 to 6.2 s, and applied once (one run each).

**A contended key pays too.** 16 connections on four gateways sent pipelines of `INCR` and `GET` on one key, beside 32 plain writers (two runs each).
With 2,000 pairs, the pipelines rose from 136,000–162,000 to 409,000–492,000 commands/s, and the plain writers fell from 12,000–15,000 to 4,100–4,700, because
rounds reserve the key. Nothing failed. With 200 pairs both fell, by 17% and 50%. So eight full chains now count as one dependency, and such a pipeline never combines.

## Replies and blocked sends

A connection writes its finished replies before a wait, at most every 10 ms. That includes the start of an unfinished batch, but never its last reply, which must follow
the check for a backlog. A failed early write ends nothing: a client may close without reading, and Valkey would run what it has read.

Replies do not suffice, because redis-py reads only after it has sent everything, and each send has 5 s too. So a slow pipeline of that library is read at 1 MiB/s; see also [its asyncio client](../bugs/redis/asyncio-send-times-out.md).
10,000 slow commands ahead of 30 MB applied twice without that, and once with it (one run each). Doing so for every client was rejected on paper: many
bulk loads would fill the budget, which shortens all batches.

redis-py 8 itself was not available. The runs use 7.4 with its timeout, retries and version.

## What remains

- **A million `SET`s of distinct keys from go-redis 8 applied four times, and once on Valkey** (one run). A batch of 1,024 waits for its fsync, so the pipeline exceeds 3 s.
  No speed closes that for every size, and a limit would fail `redis-cli --pipe`, which sends the same bytes. The gateway now [refuses the resend](../bugs/redis/slow-pipeline-applies-again.md).
- `WATCH`, `SCAN`, commands on over 128 keys, and `IDEMPOTENT` between scripts cannot be jobs.
- **No guess became needless.** The time limit of go-redis 9 was then all that kept a long enough pipeline from a resend, and the rules for bursts and streams serve
  that limit. They are now columns of one table, `library.go`. Treating a first command `info` as ioredis 5.6 would shorten its shutdown from 7 s, but would
  cut the pipelines of a go-redis 8 that starts alike.

## Against Valkey

`TestResendsAgainstValkey`, one run. Each cell is how often the first `INCR` applied on Valkey and on the gateway.

| Trigger | go-redis 8 | go-redis 9.24 | redis-py | ioredis 5.6 | ioredis 6.1 |
| --- | --- | --- | --- | --- | --- |
| Four long pipelines, no fault | 1, 1 | 1, 1 | 1, 1 | 1, 1 | 1, 1 |
| Long pause in a shutdown | 2, 2 | 2, 2 | 2, 2 | 1, 1 | 1, 1 |
| Lost reply | 2, 2 | 2, 2 | 2, 2 | 2, 2 | 2, 2 |
| Network pause | 2, 2 | 2, 2 | 2, 2 | 1, 1 | 1, 1 |
| Server pause | 2, 2 | 2, 2 | 2, 2 | 1, 1 | 1, 1 |
| Server pause in a shutdown | 2, 2 | 2, 2 | 2, 2 | 1, 1 | 1, 1 |
| Short pause in a shutdown | 2, 1 | 2, 1 | 2, 1 | 1, 1 | 1, 1 |
| Slow link | 4, 4 | 4, 4 | 1, 1 | 1, 1 | 1, 1 |
