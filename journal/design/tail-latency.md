# Tail latency with 18 nodes on one disk

**Problem.** After a correct split, a sale at 2 C lost no operation, but single seconds had a p99 of
55 to 65 ms, so they were not clean. Each group was at a third of its capacity.

**Method.** Six groups, one pinned core a node, split in advance; 1.3 million puts/s for 13 s under
`--check`; an otherwise idle 32-core VM. All figures are measured, in one run each, so differences
below a factor of two mean little.

| Variant | p50, ms | Worst second's p99, ms | Seconds above 50 ms | Generator lag p99, ms |
| --- | --- | --- | --- | --- |
| Unchanged, two runs | 7.2, 5.8 | 170, 81 | 3, 3 | 30, 30 |
| Data on tmpfs (a diagnosis only) | 1.5 | 23 | 0 | 2 |
| Paced checkpoints at staggered thresholds | 4.9 | 78 | 3 | 27 |
| The same, with a 48 MiB log, so that segments are reused sooner | 4.4 | 90 | 2 | 24 |
| GOMAXPROCS 4 instead of 2 | 5.1 | 68 | 3 | 22 |
| **One uncommitted entry at a time instead of two** | 5.0 | 29 | 0 | 6 |
| That with pacing, staggering and GOMAXPROCS 4 | 4.5 | 24 | 0 | 3 |
| **12 generator threads instead of 7** | 5.9 | 50 | 0 or 1 | 3 |

**Wrong guess.** Checkpoints looked guilty: the three replicas write the same megabytes at the same
log index, onto the disk that every log shares. Pacing and staggering them changed nothing.

**Finding.** The slow seconds came with generator lag: threads at 185,000 operations/s had too
little slack, and the cost that matters is per frame. One entry in flight halves the rounds, and with
them the responses and the syncs.

**Choice.** A pipeline depth of 1, which entries of 256 KiB still bypass, and one generator thread
per 120,000 operations/s. The price of the depth is that a write may wait for one more round on a
busy group. The tmpfs row shows that the disk remains most of the latency.

**Confirmation.** The depth was later compared by itself, in three alternating runs on a quiet 32-core VM (measured).

| Load | Depth 1 | Depth 2 |
| --- | --- | --- |
| Six groups, 1.3 million puts/s for 9 s: p50; p99, ms | 4.3 to 4.7; 10.0 to 11.3 | 4.7 to 5.3; 12.8 to 15.8 |
| One group, 2,000 clients: puts/s; p99, ms | 56,500 to 63,700; 43 to 51 | 54,100 to 56,500; 48 to 60 |
| One group, 64 in flight: puts/s; leader's CPU | 44,400 to 52,200; 74 to 76% | 48,000 to 51,200; 85 to 89% |

Depth 1 stays. Its gain is a quarter of the p99, far less than the single runs suggested. A long round trip was not tested.

**Later.** Pacing did matter once it covered compactions too ([background-work.md](background-work.md)).

**The demo's cap.** Sized from one-second trials, the demo offered 1.68 million writes/s and failed operations on the shared
disk, so its estimate of a group is capped at 400,000/s. The uncapped demo has not been run since checkpoints are paced.
