# Throttling by the backlog of compaction, and read-ahead of hot tables only

## Problem

With 11 GB a replica, five minutes of uniform overwrites ended in a write outage, and a get read up to 345 KB.
`benchmarks/largedata` shows both on the store alone within two minutes, at 2 GiB of data and 80 MiB of memory. There were five causes.

| Cause | Change |
| --- | --- |
| A checkpoint's keys counted as new if the summary of the last checkpoints lacked them. Overwrites all over a large store look the same, so compaction started at 100 sublevels instead of 20 | One sampled key of each table must also be absent from the store |
| The reclaimer deferred compactions while an eighth of the data was overwritten, and then rewrote it region by region, more slowly | Overwritten versions defer nothing. While compactions are busy, and for 30 s after, the reclaimer neither looks for them nor merges any but the smallest tables |
| Writes ran freely up to 48 weighted sublevels, and then stopped until the deepest column was compacted | A token bucket, whose rate halves with each third of a limit on the backlog |
| Read-ahead counted every slow read, also those of compactions, surveys and the loading of indexes | It sees only the non-sequential reads of the lookup index |
| Uniform reads brought every table to the threshold | A hot table must have the share of all slow reads that it takes of a budget, so the hot tables fit by construction. A second bucket bounds the bytes |

The backlog is in bytes: the part of level 0 beyond 20 sublevels, and what the middle levels hold beyond their targets. Depth would not do,
because a throttled store still adds a sublevel every 10 s. The rate is exponential in the backlog, so it needs no estimate of the disk.
Only the growth of the cache's active layer is charged, so a hot key is free. The charge is at most the entry's size, or that of the values it stores if that is more.
The entry's size alone was a bug: a new expiry for ten values of 100 KB cost under 1 KB, so even the lowest rate did not bind.
The growth also counts from the start of each layer; the first entry after a timed checkpoint used to be free.
The base level is now at most four memory budgets, which changes only stores with under 256 MiB.

## Results

Measured on a quiet machine, one core, `-data-mib 2048 -memory-mib 80 -page-cache-mib 160 -write-duration 110s -read-duration 5s`.
Old and new alternated three times. Two stores ran at once on one disk: two old ones, or the two new variants. The changes were not measured one by one.

| Figure | Before, 6 runs | **After**, 3 runs | After, with bounded read-ahead in compactions, 3 runs |
| --- | --- | --- | --- |
| Overwrites/s | 125,000 to 127,000 | 219,000 to 226,000 | 173,000 to 174,000 |
| In the second half | 0 to 13,000 | 177,000 to 205,000 | 127,000 to 142,000 |
| In the slowest 5 s | 0 | 83,000 to 113,000 | 56,000 to 62,000 |
| Longest stall | 55 to 72 s | 0.50 to 0.58 s | 0.30 to 0.51 s |
| CPU µs a write | 6.5 to 6.6 | 4.0 to 4.1 | 4.6 to 4.7 |
| Bytes read a write | 2,600 to 2,900 | 1,010 to 1,070 | 540 to 560 |
| Write amplification | 2.6 to 3.1, with the work undone | 3.5 | 3.3 to 3.4 |
| Peak space amplification | 2.30 to 2.42 | 1.70 to 1.75 | 1.71 to 1.73 |
| Uniform gets/s right afterwards | 260 to 1,330 | 870 to 1,950 | 2,600 to 3,800 |
| KB read meanwhile, for each get | 500 to 2,200 | 170 to 340 | 25 to 43 |
| Gets/s of a cold span after a restart | 86,000 to 306,000 | 211,000 to 275,000 | 133,000 to 363,000 |

The benchmark caps the page cache by evicting all files after each 160 MiB of traffic. That is harsher than the kernel's own eviction, above all for gets.
Their bytes include those of the compactions that were still running.

| `go test ./internal/storage/store -bench`, same runs | Before | After |
| --- | --- | --- |
| `HotPut`, median of 9 | 346 ns (308 to 514) | 317 ns (303 to 380) |
| `HotGet`, median of 9 | 176 ns (163 to 249) | 170 ns (161 to 180) |
| `HoldsOfNewKeys/ttl=30s`, CPU time | 1.67 to 1.92 µs | 1.64 to 1.72 µs |
| `IdempotentWrites/keys=1`, CPU time | 1.57 to 1.88 µs | 1.64 to 1.75 µs |

Three real nodes with `--memory-mib 256` and 860 MB each took 4,096 puts in flight for 200 s, with a timeout of 1 s (busy machine, one run each).
Their page cache was not capped, and then the old store has no outage either. The run shows that shedding by the bucket fails no client.

| | Puts/s | Failed | p99 | Largest store |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 153,000 | 0 | 70 ms | 2,009 MiB |
| After | 139,000 | 0 of 27.9 million | 75 ms | 1,764 MiB |

`scenarios/sales/cold-step.yaml --groups 3 --rate-scale 25000 --cold --check` still absorbs its step: no operation failed, and the p99 of the first second was 33 and 25 ms,
against 440 and 46 ms for release 0.2.0 (busy machine, two alternating runs; the builds differ in more than this). The step on six groups at four times that rate has no result for the new code:
five of six runs, old and new, exceeded the time that they were given.

## Other options

| Option | Verdict |
| --- | --- |
| Throttling from a backlog of 128 MiB on, halving with each half of the limit | No outage, but 2.3 to 2.6 times the data on 1 GiB (busy machine, one run). Now 64 MiB and a third |
| Bounded read-ahead in compactions: `SysReadahead` for both modes of `Options.Local.ReadaheadConfig` | The last column. This disk's kernel reads 8 MiB ahead in each input. Gets gain and writes lose, and snapshots and backups were not measured, so it is not used. Compare it again under a memory cgroup |
| Delaying `Apply` instead of shedding | Not built. It would cover followers, but reads, handoffs and hot keys would wait behind it |
| Deleting the search for overwritten versions | Not done. An idle store and a low disk get their space back only through it |

**Wrong guess.** The reclaimer's deferral was thought to be the whole cause. Reading the code for the new-key weight showed the first row.

## What remained

- Level 0 settled at 50 to 60 sublevels under saturation, and the peak of 1.75 missed the aim of 1.6. [Tiered compaction](tiered-compaction.md) has since replaced Pebble's.
- [Bursts, and a follower's backlog,](../bugs/storage/throttle-misses-bursts-and-followers.md) passed the throttle.
