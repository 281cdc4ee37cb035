# Redis clients must not resend

## Problem

Deduplication covers the gateway's own retries. A Redis client's resend is a new command, and the gateway's defaults
provoked it. With a stalled group, default go-redis applied one `DECR` two to four times, often without an error.
Default redis-py applied an `INCR` four times if a 5 MiB `SET` followed it in the pipeline.

## What the clients do

Read in each client's source. The first four also run in `TestFaultyGroup`.

| Client | Resends | Consequence for the gateway |
| --- | --- | --- |
| go-redis 9.24 | After EOF, after its 5 s read timeout, and if a pipeline's first reply is `TRYAGAIN`, `LOADING`, `READONLY`, `CLUSTERDOWN`, `MASTERDOWN`, `NOREPLICAS` or "max number of clients". Always the whole pipeline | One timeout covers all replies of a pipeline, so a bound for each batch is not enough |
| redis-py 7.4 | Three times after a `ConnectionError`, which includes `LOADING`; the whole pipeline | No close after an oversized command |
| ioredis 6.2 | The unanswered commands after a reconnect; `TRYAGAIN` only in cluster mode | No close before the replies |
| node-redis 6.4 | Nothing: it rejects the commands that wait for a reply | |
| Jedis | Nothing with its default executor; it throws after 2 s | The timeout is below 2 s, so the caller sees the outcome |
| Lettuce | The unanswered commands after a reconnect | As for ioredis |

go-redis also reads an error inside the reply of `MGET` as a missing value, so `MGET` now fails as a whole. Its reply
is therefore buffered until the last key has answered.

## When did a command arrive?

Each internal batch used to get a new timeout, so a long pipeline on a dead group took up to 45 s. A pipeline waits in
socket buffers, where nothing records a time.

| Option | Outcome |
| --- | --- |
| Read everything at once and stamp it | Rejected on paper. After one 50 ms stall, a bulk load has 64 MiB stamped, which is several seconds of work, and expires on a healthy cluster |
| Count from the last time that the socket was empty | Rejected on paper. A bulk load never empties it |
| Count only the time in which the connection's oldest batch is over 100 ms old, and forget it at half the rate | Chosen |

That leaves a healthy pipeline that takes over 5 s, for example 25,000 alternating `GET` and `INCR` on one key, of
which a chain holds only eight pairs. Only go-redis has a timeout for a whole pipeline, and it announces its name, so
its commands also expire 4 s after the backlog began. A general rule would have failed `redis-cli --pipe`.

A short read does not show that the backlog has ended: the receive window can be smaller than the buffer while the
sender has megabytes queued. The gateway peeks at the socket before it writes the last replies.

With arrival times alone, one dead key would make the healthy commands behind it expire. So a batch that gets no result
for 50 ms stays queued, and later batches run beside it, except on its unfinished keys. The trigger is silence and not
age: with age, a cluster that is merely slow would get more batches, become slower, and get more still.

## Checked

Each of these changes alone makes `TestFaultyGroup` fail: a timeout of 5 s; the code `TRYAGAIN`; an error inside the
`MGET` array; a new timeout for each batch.

## `INFO keyspace`

RedisShake lists the databases from it, and reported an empty copy as complete. The cluster does not count keys. A
constant would be a wrong count, and a scan would put load on every connection of ioredis, which sends `INFO` first. So
the explicit section is an error, and the default reply lists `db0` with `keys=unknown`.
