# Span fetches: the targets of a wide split share one source

## Problem

On 200 groups, 69% of 1 million operations/s on cold seats failed, and a split gained almost nothing for writes that need their record.
The rules for fetches and sweeps came from splits onto five groups, where the target is the limit. With 40 to 110 targets, the source is.

## Why

One source group of real one-core nodes held 3 million seats (477 MB) outside its page cache. One process ran the handoff service of 100 targets against it, with TLS, and
emulated their logs and 1 million uniform operations/s with a timeout of 1 s. The machine and its disk were shared. Measured:

| Cause | Measurement |
| --- | --- |
| A fetched key costs a block | 3.5 µs with a warm page cache, against 0.7 µs for a swept record, including TLS. So 1 million/s exceed three cores: with warm data, 27% failed |
| Every replica read the whole event | 580 MB each. The fetches of interleaved pieces made every table hot on each replica, and hedges added the leader |
| Fetches starved the sweeps | They took 85% of the source's time. A backlog of fetches also shrinks the chunks to 32 KiB |
| The wait looked like an overload of the target | After 133 ms it shed operations |

**The limit** is one sequential read and one transmission of each record: 2.1 CPU seconds, or 0.7 s on three such cores. Three links of 160 MB/s need 1 s.

## Design

A target imports the whole rest of a span instead of fetching keys, if the span is small and a key waits for every sixth block. [Splits](../../docs/internals/splits.md) has the rule.
The calls and the log entries are those of the sweep, so the protocol is unchanged.

- The first chunk has 256 KiB and the others 1 MiB. Each goes to a random replica, weighted by its last delay, on the connections that the fetches would use.
- A chunk is repeated at a second replica only after three times the previous wait. With the 20 ms of a fetch, nearly every queued chunk would be.
- Exports of 1 MiB read cold tables past the page cache.
- The waiting operations are not shed, and resume with the chunk of their first key.
- Results follow the chunks. Those that a Release waits for pass the source's queue of chunks, in exports of 1 MiB instead of 128 KiB. That was not measured by itself.

## Measured

The set-up above, for 5 s, in three alternating runs on the shared machine. The emulator is not in the repository. Its source's build skipped the check of the catalog's lineage, and its targets took the source for cold.

| Load | Build | Failed, thousands | Half of the imports ended, s | Source's CPU seconds | MB that a replica read |
| --- | --- | --- | --- | --- | --- |
| 1 million/s on seats | Before | 2,112; 2,055; 2,024 | 5.8 to 6.1 | 12.7 to 12.9 | 565 to 602 |
| | Span fetches through the page cache | 298; 161; 136 | 1.4 to 1.7 | 2.9 to 3.8 | 150 to 173 |
| | **Past the page cache** | 50; 17; 1 | 0.9 to 1.2 | 2.5 to 3.0 | 186 to 210 |
| 1.1 million/s, 78% on absent keys | Before | 1,207; 1,787; 1,363 | 3.5 to 3.8 | 8.8 to 10.3 | 507 to 590 |
| | **After** | 248; 28; 29 | 1.1 to 1.6 | 2.6 to 2.9 | 167 to 236 |

Acquire took 0.2 to 0.3 s of those times. In the bold rows, only operations of the first 0.25 s failed, except in one run with 10% in the third quarter second. Two earlier single runs of that build, beside more load, failed 198,000 and 360,000.

**Whole clusters gained far less,** with an earlier rule: spans of up to 32 MiB, a key for each 16 KiB, and holds as whole keys. Measured:

| Cluster | Before | After |
| --- | --- | --- |
| 31 groups on one machine with an artificial capacity of 40,000/s, the source on two cores, 600,000/s for 6 s, a first cut onto 8 to 16 groups. The processors waited up to 96 s for their host. Three alternating runs | 76, 56 and 68% failed | 69, 50 and 43% |
| 36 groups on separate machines, 370,000/s on seats, a first cut onto 8 to 10 groups. One run each, and other changes between them | 51, 18, 10, 7% by second; half of the first cut's handoffs ended after 8.7 s | 52, 14, 7, 3%; 2.0 s |
| The same, holds in the sale | 24, 14, 7, 2% | **58, 36, 37, 25%** |
| The same two, with later builds: 24 pieces on 13 groups; the seats of the sale on 6 groups | | Seats 34, 0.6, 0%; holds 54, 55, 34, 11% |
| 100 groups on separate machines, 500,000/s on seats, 20 pieces on 10 groups. One run | | 25% in the first second, then under 0.01%. Acquire after 0.33 s; half of the handoffs ended after 1.6 s |

**Wrong guess:** that span fetches caused the bold row, because its pieces of 30 MB took their busy targets 2 s while the source had idle time. The limit became 20 MiB for a while. But the next sale had almost no span fetch
and failed as much, after a narrow first cut, and the pieces of the last row had 22 MB. So the limit is 32 MiB again. What remains of that guess is that four holds count as one key, with 24 KiB for each key:
the same threshold for the seats' mix, and a higher one for the sale. That weight has not run on separate machines. The emulated runs had 12 KiB; their pieces exceed either threshold.

## Tried without success: fetching the keys of holds meanwhile

An absent key costs the source 0.85 µs, so such fetches could continue beside the chunks. The commit "Fetch the keys of holds during a span fetch" has the third variant. The source's three replicas shared one core,
and 78% of the keys were absent. Thousands of failures, measured in single noisy runs of the emulator:

| Variant | 27 targets, 400,000/s | 100 targets, 1.1 million/s |
| --- | --- | --- |
| No span fetch | 334; 0 with warm data | Not run |
| Span fetches alone | 125; 207; with warm data 78 and 178 | 490 to 870 |
| Fetch them until a call takes 200 ms | 50 | 1,406; 1,624 |
| One key for each 512 bytes of the chunks | 61 | 1,056; 1,272 |
| Only while all of them fit such a share | 183; 295 | 1,033; 1,163 |

The filters' false positives start the read-ahead of every table on every replica, which doubles the disk's work. Suspending the read-ahead of exported tables removed only a seventh of the reads, because a replica
exports a third of the pieces in each round. **The cost that remains** is in the second row: a source that could have served every fetch may look cold, and its holds then wait for the chunks.

## Other changes

| Change | Before | After |
| --- | --- | --- |
| A release record prefetches its sessions' pages. `BenchmarkReleaseSaleSpan`, three alternating runs (measured) | 7.7 to 8.2 ms | 3.5 to 3.7 ms |
| The chunks of an idle target shrink only beyond 50 ms of added delay, not 10. Commits of 2 to 31 ms, no files (simulated) | 3 MiB/s | 61 MiB/s |

The second may explain imports at 2 MiB/s on an idle cluster, but only those that could not use files. A disk with under 512 MiB beyond its imports and reserves also keeps that pace. The logs of that run were not examined.

## What stands in the way

- The source's leader spends about 1 ms on each target's TLS handshake, and 3 ms or more on each release record, before any import.
- Pieces of over 32 MiB are still fetched by key, so the first cut must be wide.
- A piece that is cut again waits for its results before its Release, each of its parts imports them separately, and its chunks pass through two groups. Such waits still occurred on 36 groups.
- Holds could be served at once if the source sent the filters of its tables, about 4 MB for the event. That changes the protocol, and needs a model. It was not built.
