# A client that closes without reading lost its commands after 2 KiB

## Problem

A program may write a pipeline and close at once. The first reply then causes a reset, and the next write fails. The gateway ended the connection there,
although the rest of the input had arrived. Its first reads have 2 and 4 KiB. Early replies made it worse, because the reset then precedes the write after the first read.

Measured on loopback, three runs each: the commands that applied, of one write on one key.

| Pipeline | Valkey 9 | 0.2.0 | With early replies | Now |
| --- | --- | --- | --- | --- |
| 60 alternating `INCR` and `EVAL`, 3 KB | 60 | 60 | 41 | 60 |
| 800 of those, 40 KB | 800 | 121 | 41 | 800 |
| 400 `INCR`s, 11 KB | 400 | 226 | 226 | 400 |
| 5,000 `INCR`s, 135 KB | 1,516 to 5,000 | 226 | 226 | 1,518 |

Valkey runs two reads of 20 KiB before its write fails, and more only if the close is slower.

## Options

| Option | Outcome |
| --- | --- |
| Run all input that has arrived | Rejected on paper. A client that has timed out and resent closes in the same way, so after a pause of the server, megabytes would apply twice where Valkey duplicates 40 KiB |
| Begin with a larger input buffer | Rejected on paper. Each idle connection would pay for it |
| **A failed write between reads ends the connection only at 40 KiB of backlog** | Chosen. It costs one addition for each command |

A write that fails within a read, after 128 KiB of replies, still ends the connection at once. So nobody fetches large values for a client that has left.
