# One memory budget for a gateway

## Problem

Five ordinary mixes took a gateway to between 1.4 and 5.3 GiB: large values after small ones, idle connections that had
once read 320 kB, connections that do not read, incomplete large `SET`s, and one overloading Go client. Each had its own
limit or none, and the only reaction was to close a connection, which makes a Redis client resend.

## Choice

One counter holds the connections, their buffers and values, the engines' operations and the relay's unsent results. Its
limit is 5/8 of `--memory-mib`, and the runtime's soft limit is 9/10. A use may fill it up to a level: 6/8 for what only
makes the gateway faster, 7/8 for large commands and values, and all of it for small ones and for what a write returns.
Buffers are counted after they have grown, and gates stop further growth. Only large items reserve beforehand.

A command that gets no memory within its timeout is discarded as it arrives, by the parser's mode for oversized
commands. So partial commands cannot deadlock on the budget, and nothing is closed.

## Values of unknown size

Measured on a shared machine, one run each, with TLS and 256 values of 1 MiB. Each connection first read small values,
so its batches were long. "Probe" is the worst latency of another connection's `INCR`.

| Design | Four pipelines of 256 `GET`s | 300 such connections that do not read |
| --- | --- | --- |
| Drop a value that does not fit, and fetch it again | 278 of 1,024 timed out; 477 MiB | 626 MiB; probe 1,061 ms |
| A get names a size above which the group returns only the size | None failed; 559 MiB | 1,254 MiB; probe 129 ms |
| The same, and a written value is freed at once | None failed; 87 MiB | 437 MiB; probe 121 ms |

Dropping is too late: the gigabytes have crossed the leader's connection, ahead of every other client's results. The
second row had a fault that the counter could not show. A batch still referred to values that the budget had released,
so the test now measures the live heap as well.

## The other mixes

Peak resident size with the default of 512 MiB, measured in the same way (the third and fifth rows on the first design):

| Mix | MiB | Outcome |
| --- | --- | --- |
| One `MGET` of 256 MiB | 299 | Succeeds |
| Four at once | 472 | One succeeds, and three get `ERR not applied`. With the first design, all four failed |
| 3,000 idle connections that had read and sent 320 kB | 444 | All served |
| 2,000 incomplete `SET`s of 1 MiB | 473 | None closed; probe 672 ms |
| 10,000 connections, at a limit of 7,500 | 450 | Idle ones are evicted, and a new one is served |

The peaks include garbage up to the soft limit.
