# A sweep's pace follows the spare capacity

A target with any client imported 2 MiB/s, and an idle one 16 MiB/s, so filling a group took nine hours. [handoff.md](handoff.md#the-pace-of-a-cold-move) chose
that to keep the neighbors' p99 within 20%. The bound is now absolute: no failure, and a p99 under 50 ms.

## Design

A target has one chunk in flight beyond the old pace, or two without clients. After it, the target pauses so that the chunk's time is the share that its clients leave
below 80% of its capacity. That time runs from the request to the commit, so it includes the waits at the source and in the log that clients have too. Chunks still halve once
they take 10 ms longer than the fastest. For a second after shedding or an operation on a relief's span, only the old pace applies, so a sale's relief is as before.

The old pace also applies while the disk has under 512 MiB beyond the reserves and the remaining imports. Without that rule, 63 MiB reached a disk of 156 MiB within one
checkpoint, whose tables needed their space beside the log and the reserve for them, and 53 of the target's writes failed as `disk_full` (measured, one run).
Offering a third of a small disk instead of half would refuse moves that fit.

Not built: a bound on bytes from the CPU cost of an import, which sees neither the disk nor the source.

## Measured

`benchmarks/move.sh`, 100 MiB, TLS. No operation failed, and every check passed. The load ends 6 to 8 s into the move.

| Machine | Target's load | Before | Now |
| --- | --- | --- | --- |
| Shared, two alternating pairs | 45,000/s | 24.3 and 16.9 s; worst second's p99 59 and 44 ms | 7.9 and 10.2 s; 37 and 38 ms |
| Oversubscribed host, three moves at once, three runs | none | 6.3 s (derived) | 7.1, 4.9 and 2.8 s |
| The same | 7,500/s | 43 s (derived) | 10.0, 9.4 and 8.1 s; 82, 37 and 31 ms |
| The same | 60,000/s | not run | 12.8 s; 365, 87 and 140 ms |

That is 10 to 36 MiB/s, far from the 70 that an import's 14 CPU-seconds a GB permit. The likely cause is that syncs which vary by over 10 ms keep the chunks small. The last row misses
the bound, and has no run without a move to show how much of that is the host's.

## A span with load of its own

Measured on a busy machine with reserved cores, files in memory and `benchmarks/move.sh 60000`, of 1.44 million operations. Without the move, the load is clean.

| Build | Failed, by run | Worst second's p99 |
| --- | --- | --- |
| Release 0.2.0 | 0; 0 | 195 and 237 ms |
| Fetched records are probed with seeks | 33,000 to 393,000 in five runs | The timeout |
| The same, with the old pace beside clients | 62,000 | The timeout |
| The same, and a sweep never stops yielding | 99,000; 0 | The timeout; 766 ms |
| **Fetched records are probed with lookups** | 0; 0 | 90 and 77 ms |

The pace was a wrong guess. Latency rose with the target's first checkpoint, and a profile had a third of its core in the test whether an imported key has a record. One seek serves a sweep's
chunk, but a fetch's keys are far apart, so each read a block of every table. A lookup of an absent key rarely reads any. The move still misses 50 ms, and took 17 to 20 s, as with 0.2.0.

A quiet span beside 100,000 to 130,000 operations/s of the target moved in 7 to 9 s without a failure. The worst second's p99 was 38, 64 and 47 ms, against 15 and 22 ms without a move.
