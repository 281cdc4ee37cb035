# Sustained load on large data, and scaling with its size

One run each, with checked answers and one core a node or store. No run had a disk to itself, so the rates are lower bounds.

## One group (9f2c62d4)

`benchmarks/largecluster`, with 2,500 MiB of data, a budget of 256 MiB and a limit of 500. The machine ran nothing else, but **the first three rows ran at the same time on its one disk,**
beside a store of 6 GB. That was a mistake: the cores of two rows were a third idle. The later rows overlapped the last two minutes of the holds and the counter.
That commit had [shared records](../design/shared-records.md), since removed, which affect the conditional puts, the scripts and the restart.

| Load | Measured | Leader's CPU for each | Target |
| --- | --- | --- | --- |
| Overwrites for 690 s | 113,000/s, without a trend; none fails; 1.52 times the live data | 5.7 µs, 65% of the core | 120,000/s; 1.6 |
| 260,000 holds/s offered for 15 minutes | 90,000/s succeed from the start, and 65% fail as overloaded | 10.7 µs with the shedding, 96% | None fails |
| A counter with idempotency keys, the same; budget 1,280, limit 2,200 | 218,000/s in the first 140 s, 72,000 to 88,000 at the end; 53% fail | 3.7 µs rising to 8.9, 65 to 81% | None fails |
| Gets, three times 10 s | 54,800; 42,600; 55,200 | 15 to 20 µs, 85% | 60,000 |
| Conditional puts, the same | 27,500; 26,800; 32,200 | 21 to 24 µs, 60 to 66% | 40,000 |
| Scans of 100 keys; scripts of 8 keys | 2,950/s; 2,260/s | 306 µs; 408 µs | |
| A kill of all replicas | First write after 0.6 s, and the normal load is clean from then on | | 3 s |
| Deletion of all 15 million keys | 1.5 s, with the count; a store shrinks from 3,388 to 306 MiB in 11 s | | |

On a busy machine, 30 minutes of overwrites ran at 96,900/s (52,000 to 151,000 by minute, following the host's load). None failed, the space stayed within 1.52, and each wrote 900 bytes throughout.
There, with 300 MiB of other data, a budget of 768 and a limit of 1,500, the counter held 260,000/s for 70 s without a failure. The holds did for 60 s, and then 280,000 failed; the cause is not known.

Roofline: at the measured CPU time, one core allows 175,000 overwrites, 65,000 gets and 45,000 conditional puts a second. A get reads 4.5 KB, and submitting that read takes about 30% of the core.
The holds' followers spent 7 µs and read 330 bytes for each, against 3 µs and none with the larger budget, so small memory makes their tables merge. The counter's reads grew to 190 bytes for each write.

## One store at two sizes

`benchmarks/largedata -memory-mib 435 -page-cache-mib 0`, in a cgroup of 870 MiB plus its expected versions, on a reserved core of a busy machine. The reads are the first 8 s after the overwrites.

| | 1,300 MiB | 13,000 MiB, 15 times the memory |
| --- | --- | --- |
| Load, CPU for each | 1.25 µs | 1.33 µs |
| Overwrites | 555,000/s over 20 s; 1.6 µs | 254,000/s in the last 60 of 100 s; 3.3 µs, and still rising |
| Space over the live data | 2.40, because tolerated garbage follows the budget | 1.51 |
| Gets | 14,900/s; 42 µs; 11 KB read | 9,900/s; 72 µs; 14 KB read |
| Tables; their index | 2,997 MiB; 30 MiB | 19,266 MiB; 191 MiB |
| Start | 0.38 s | 1.18 s, of which 0.85 s CPU |

The index is 1.0% of the tables at both sizes, and a start takes 0.05 s for each further GiB of them. For 60 GB that gives 0.9 GB and about 4.4 s on one core (extrapolated; the target is 3 s).

These gets are far below the group's. At 13,000 MiB, merges still wrote 75 MiB/s. At 1,300 MiB, a profile had 22% of the CPU in read-ahead: uniform gets made tables hot,
and the page cache was smaller than the budget of hot tables. Neither is fixed.

## The attempt at 60 GB

The machine had 80 GB free, so the store got 53 GB, with a budget of 2 GiB in a cgroup of 4.8. Its process ended after nine minutes without output.
The benchmark had set no memory limit for the Go runtime, unlike a node, so the cgroup probably ended it. It now sets one. That cause is not confirmed. [Later runs](sixty-gigabytes.md) of 60 GB in 4 GiB succeeded.
