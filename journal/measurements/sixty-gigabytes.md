# One store of 60 GB, and the remaining gaps of large data

`benchmarks/largedata` ran on one core of a quiet machine with 81,049 MiB of free disk, in a memory cgroup. [Performance](../../docs/reference/performance.md#one-store-of-60-gb) has the command.
All figures are measured, in one process for each column. The restart closes the store without a checkpoint, evicts its files, opens it in the same process and replays conditional puts. It is no real kill, and has no election.

## The runs

| | 6 GB, before | 60 GB, before | 60 GB, after (8a51eb86) |
| --- | --- | --- | --- |
| Load: s; CPU µs each | 34; 0.93 | 725; 2.04 | 308; 0.86 |
| Overwrites of 12%: per second; µs | 851,000; 1.13 | 701,000; 1.41 | 671,000; 1.48 |
| Gets right afterwards: per second; µs | 43,300; 14.9 | 23,200; 39.8 | 22,600; 40.6 |
| Conditional puts/s, before each restart | 45,900; 45,300; 28,400 | 27,900; 16,800; 13,500 | 29,600; 23,900; 23,500 |
| Opening, s | 0.44; 0.51; 0.44 | 1.36; 1.69; 1.47 | 1.15; 1.29; 1.30 |
| Replay, s | 0.69; 0.79; 0.71 | 0.82; 0.30; 0.23 | 0.74; 0.52; 1.19 |
| Gets/s after the third restart | 27,900; 49,600 | 15,100; 15,300 | 24,700; 22,100 |
| MiB that merges wrote in those two samples | | 1; 832 | 1,255; 1,489 |
| Tables; their MiB; index MiB | 1,105; 6,991; 73 | 3,265; 68,726; 663 | 2,227; 68,699; 658 |
| Peak memory, MiB | 301 | 3,291 | 3,288 |

The store fits. Its index is 1% of the tables, and the peak is the runtime's limit. Opening reads that index, at 1 CPU second for 660 MiB. The first run showed three costs that grew faster than they must.

| Observation | Cause | Change, and its gain by itself |
| --- | --- | --- |
| The load took twice the CPU time from its first minute on | The cache's iterator visits all sorted runs for each batch, and took two records from runs that do not interleave. A layer has 160 runs at 4 GiB. I first blamed page faults | A run that supplies most of a batch offers eight times as many next. `BenchmarkLargeLayerIteration`, ns a record: ascending 1,567 to 50; 64 stripes 2,466 to 204; random 168 to 172 |
| A get read 10 KB, and 23% of the CPU time was in buffered reads | With a limit of 20,000 descriptors, 490 of 3,260 tables got one for direct reads. At 6 GB, a limit of 6,500 likewise gave 39 and 41 µs a get instead of 25 and 19 | Tables reach 64 MiB at 32 GiB instead of 64, so about 1,500 of 2,200 get one. Buffered reads fell to 6%. A limit of 32,768 would cover all |
| No merge ran in the 6 s after each restart, and the survey took 19 to 27% of the CPU time | The first plan read 16 blocks of each table in turn | A hint starts the reads of a table together. At 6 GB, merges resumed within 4 s instead of over 6 s, in one run on a busy host. Its CPU share stayed at 14% |

One descriptor for both kinds of reads was not built: `O_DIRECT` belongs to the open file, so every ordinary read would have to be aligned or excluded.

## Gets after overwrites

The target of 60,000 gets/s is missed. On a busy host, the first 9 s after saturating overwrites gave 18,800/s at 6 GB, and 23,700 and 27,100 at 3 GB.

| Profile | Merges | The gets | Of all, submitting their reads |
| --- | --- | --- | --- |
| 6 GB, overwritten by 70%; 40 µs a get | 34% | 52% | 27% |
| 60 GB, last sample; 41 µs | 49% | 40% | 13% |

Without merges, a get takes 11.6 µs at 6 GB, so a core allows 86,000/s, and this disk 97,000. The benchmark waits for each batch of 128 reads, so it reaches 49,600. A group's leader needs 15 to 20 µs, which allows 50,000 to 65,000.
At 60 GB the merge is one tier of the 8 GB of overwrites. It writes 200 to 250 MiB/s, so it needs about 35 s, and each restart left more small tables above it: 44 overlapped at the end.

**Tried and dropped:** below the throttle, give the merges of garbage a share in proportion to the recent writes. In turn, at 3 GB, that gave 23,200 and 27,700 gets/s, against 27,100 and 23,700 without it.
Merges still wrote about 60 MiB/s for the first 6 s, probably for a pressure above 1 and for tiers, which the change left alone. Slowing those would delay the next writes and scans.

With 1,300 MiB of data and 870 of memory, read-ahead also took 18%, because the page cache was smaller than its budget: 13,300 gets/s.

## Conditional puts

The target of 40,000/s is missed by a group on one disk, and met by a store of 6 GB that has the disk to itself, in two of three samples. Each replica reads the record, so one disk allows 32,000/s.
On the busy host a group reached 13,700/s with its cores 46 to 60% busy. The leader's profile had 47% in preloads, half of that in submitting reads, and 18% in merges. A group with three disks is not measured.

## Holds and the idempotent counter

`benchmarks/largecluster`, 150,000/s offered for 100 s each on a busy host, with 2,000 MiB of data and `memory-mib: 256`. The garbage collector took 24 to 31% of a follower in its workers alone.
The heap profile had 64 MiB of log entries: a follower that lags cached the newest 64 MiB of its backlog, which it evicted before it applied them. That put 170 MiB of live heap against a limit of 144, which made it lag further.
A replica now caches 16 MiB of committed entries, and reads the others from the log.

| One run each; the second continued on the same files | Before | After |
| --- | --- | --- |
| Live heap of a lagging follower, MiB | 170; 185, in a further run of 30 s | 122; 114 |
| Its garbage collector's workers, holds; counter | 24%; 31% | 12%; 10% |
| Counter, successes a second | 80,800 | 126,500 |
| Holds, the same | 102,400 | 97,200: no gain |

The holds' follower then spent 26% in preloads, probably for false positives of narrowed filters, 14% in merges and 10% in checkpoints. A layer of such a node holds under a second of holds, so they are merged before they expire.
Scaling memory down with the data was therefore the wrong model of a sale, whose rate does not shrink.

With `memory-mib: 4096`, 300 MiB of other data and 260,000/s offered, on the quiet machine, in intervals of 28 s:

| | Successes a second | Failed, thousands | Leader's µs |
| --- | --- | --- | --- |
| Holds | 188,000; 237,000; 260,000; 260,000; 259,000 | 1,872; 770; 0; 0; 0 | 4.3; 3.4; 3.3; 3.2; 3.2 |
| Counter | 252,000; 260,000; 260,000; 259,000; 247,000 | 203; 0; 0; 0; 203 | 3.2; 3.1; 3.1; 3.3; 3.6 |

Both miss the target that none fails, and neither ran for 15 minutes. The first minute's failures are probably the first use of a new virtual machine's memory; no profile shows that.
At 3.2 µs a core allows 310,000 holds/s, so 260,000 leaves a sixth for checkpoints' bursts. On the busy host the leader had 34% in applying, 27% in checkpoints and 19% in its sockets.
The map of recent removals takes 7%; an array would be cheaper, but its collisions would fail reads. The counter's cost was [still rising](../bugs/idempotency/idempotent-counter-slows-down.md).
