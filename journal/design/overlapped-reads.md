# Overlapped disk reads, and a capacity that sees the disk

## Problem

With data five times its memory, a group served 2,000 to 8,000 uniform gets or conditional puts a second. Each lookup waited for its own block: gets within a task,
and writes on the apply executor of every replica. The leader meanwhile reported a capacity of 100,000. `benchmarks/largecluster` was written first, to show both
on real processes with checked answers. Unless a figure says otherwise, it was measured in one run on a busy machine, whose one virtual disk gave 50,000 to 65,000 reads/s to all processes together.

## How to read

Random reads of 4 KiB at any offset, one core, a file of 1.5 GB in a cgroup of 100 MB, 64 in flight. A throwaway C program, 1.5 s each:

| Method | Reads/s | CPU µs | Bytes from the disk |
| --- | --- | --- | --- |
| `pread`, one at a time | 7,400 | 39 | 7,900 |
| 64 threads | 50,000 | 19 | 7,600 |
| 64 threads, `O_DIRECT` | 64,000 | 11.5 | 4,600 |
| `preadv2` with `RWF_NOWAIT`, then `pread` | 58,000 | 14.7 | 7,600 |
| `fadvise`, then `pread` | 60,000 | 14.5 | 7,600 |
| io_uring | 45,000 | 14.6 | 7,600 |
| io_uring, `O_DIRECT` | 50,000 | 6.3 | 4,600 |
| **Linux AIO, `O_DIRECT`** | 49,000 | 6.0 | 4,600 |
| That, after `cachestat` for each read | 36,000 | 7.8 | 4,600 |
| That without `cachestat`, blocks of 1 KiB | 38,000 to 50,000 | 5.1 to 5.6 | 1,500 |

The rates are the disk's, and noisy. The CPU time decides: 60,000 gets/s leave 16 µs for a whole get, so the page cache is too expensive for data that it cannot hold.
AIO costs as much as io_uring, needs no shared rings, and passes the default filters of container runtimes. Smaller blocks save too little for their index.

Direct reads alone would ruin data that the page cache does hold, and the read-ahead of a sale. So each table keeps a score of its recent misses, and probes the page cache now and then.

- A probe cost about 60 µs: its own notification of the device, a page to reclaim, and a blocking call. At one in 32 reads that was 11% of the leader, so it is one in 128.
- A lone read costs the same either way (44 and 48 µs), so it uses the page cache.
- The price: under a saturating load, a large page cache fills slowly after a reboot, and the group stays at the disk's rate meanwhile.
- Go's monitor thread took 10% of the core, because each blocking call made it poll every 20 µs. Both AIO calls now release their processor at once. Three variants of that differed by less than the noise.

## Where preloaded records go

| Option | Result |
| --- | --- |
| Only the active layer, as before | During a checkpoint it takes no clean record beyond half its size, and any eviction dropped a whole round. The entry then read serially under the mutex |
| Keep the blocks, which cannot become stale | Not built: 4.6 KB a key, filters probed twice, and a false positive would still be read under the mutex |
| **The active layer, or else a staging area below all layers** | One mechanism for entries and for read tasks |
| Send the leader's records to the followers in the log | Not built. It would save two of three reads and those of a replay, which matters if replicas share a disk. But the leader would read before it proposes, entries would double, and a leader's wrong record would reach every replica |

A record is valid while the oldest layer that its version of the disk lacks is still cached. My first rule took the active layer instead. That is wrong for idempotency records, which are
not looked up in the cache first: a frozen layer may hold a deletion of their span. `TestLoadsThatOverlapChangesCacheNoStaleRecord` and the staging tests fail for that rule, and for each of these planted defects:
no check of evictions, of a snapshot's installation, or of a newer cached record; a promotion of a key that has left the cache; staged records that outlive their layer.

## What went wrong

| Observation | Cause | Change |
| --- | --- | --- |
| Uniform conditional puts read 8 to 9 KB each, and spent 15% in read-ahead | A sorted round reads one table after another, so each had all recent reads for a moment | The round's size counts in the share: 4.9 KB, and 1.02 reads an operation |
| Holds as transactions, all in memory, spent 7% in the staging area | A Go map, allocated again after each eviction | A layer without an order, and only for lookups that searched a block |
| Three allocations for each such hold | The state of a single lookup escaped to the heap | It is a field of the reader |
| Entries with a stamp were not preloaded | The preload ignores every decoding error, and so missed a new prefix | It skips the prefix |

## Admission and capacity

[capacity.md](capacity.md) had rejected timing the reads: at a light load the disk is always busy at depth 1, and would seem full. So only the time with at least 32 reads in flight counts.
A disk that has never had such a queue is taken for a local SSD; a slow one gets a deep queue as soon as it is the limit.

| Closed loop | Served, cost units/s | Reported before | Reported now |
| --- | --- | --- | --- |
| Conditional puts, before | about 6,100 | 6,500 and 102,000 in turn | |
| Conditional puts, now | 14,000 to 21,000 | | 15,000 to 22,000 |
| Gets, now | 14,000 to 15,000 | | 16,000 to 20,000 |

Admission learns the disk reads for each unit of cost within a few batches, and multiplies the work in flight by that. The limit itself then means the same for cached and cold operations, and a change between
them does not wait for several long queues to drain. A ratio for each route was not built, because a batch mixes routes; the reads only raise their route's rank.

## Results

Measured on a machine that ran nothing else, with the command in [Performance](../../docs/reference/performance.md#data-larger-than-memory). The runs alternate, on one aged cluster for each commit.
Commit cf36693f also has the tiered merges. The host was not quiet: the processors waited for it for 0, 14 and 32 s in the release's runs, and for 10, 45 and 14 s in the others, of about 140 s.

| Operations/s | Release 0.2.0 | cf36693f | Target |
| --- | --- | --- | --- |
| Gets | 8,300; 10,700; 6,800 | 49,400; 26,100; 39,600 | 60,000: missed |
| Conditional puts | 5,000; 4,300; 2,100 | 22,000; 15,600; 22,200 | 40,000: missed |
| Snapshots of 8 keys | 1,590; 620; 780 | 7,040; 6,030; 4,620 | |
| Transactions of 2 keys | 3,300; 3,000; 2,800 | 10,900; 5,600; 7,200 | |
| Failed of 50,000 at the normal load, right after a start | 30,997; 0; 32,605 | 0; 0; 0 | |
| Cached puts, thousands | 738; 641; 612 | 724; 501; 448 | At most 5% slower: not shown |
| Cached gets, thousands | 2,100; 1,146; 1,692 | 1,323; 1,520; 1,714 | The same |

`BenchmarkColdReads` on that machine, one run: serial 12,000 reads/s at 42 µs; 64 goroutines 22,000 at 29 µs; portable and buffered batches 76,000 at 13 µs; direct batches 97,000 at 5.0 µs.

- **Gets.** The roofline is the disk's 97,000/s. The best run took 19 µs for a get. A profile on the busy machine had 36% in the AIO calls, 14% in filters and block indexes,
  7% in probes of the page cache, 9% in merges, 4% each in checksums and the sampler's sort, and about 10% in sockets and quorum rounds.
- **Conditional puts.** Three replicas read one disk, so the roofline is 32,000/s, and 22,000 is 69% of it. At 25 µs each, the leader's core would allow 40,000/s with a disk of its own (extrapolated).
- **Cached operations.** The ranges overlap, but the median of puts is 22% lower, with every other change since the release. In a profile of cached puts, this design's functions have 1.2%,
  in the sample of each large entry; in one of cached gets, 0.2%.
  On the busy machine, three alternating runs of the phase `cached-puts` gave 287,000 to 554,000/s for the release, 348,000 to 523,000 before this design, 282,000 to 487,000 with it, and 299,000 to 588,000 for the latest build.

## Scans and scripts

Both read their blocks in turn at first. Single runs on a busy machine, with data five times the memory:

| Change | Before | After |
| --- | --- | --- |
| The leader evaluates up to 32 waiting scripts without effect, with a guess for each uncached record, and reads those together | 482 scripts of 8 keys a second | 1,077 |
| A scan submits the first read of each of its tables together | 945 scans of 100 keys a second | 807: no gain |

The scans are bound by the CPU on this disk: each reads about 130 KB from its overlapping tables, and merges take a quarter of the core. The overlap stays for disks with a higher latency, where it is not measured.
An interpreter that suspends at each miss would spare the repeated evaluations, but those are under 8% of the core.
