# Reads that miss the cache

[new-keys.md](new-keys.md) and [scan-cache.md](scan-cache.md) have later changes to the filters, the size limit and the scans.

## Problem

One group did not carry 150,000 operations/s, half gets, on 256 MiB. A get that missed the cache cost 15 to 20 µs. In the leader's
profile Pebble's iterator had 50%: 18 for the upkeep of the block cache (an allocation, an insertion and an eviction per block), 13
for seeks in index and data blocks, 11 for the read system call, and 7 for filters and opening tables. It seeks in every level even
after a newer one has the key. All figures are measured.

## Options

| Option | Result |
| --- | --- |
| Pebble's iterator | clean up to 50,000 operations/s in a ramp, 174,000 at best |
| **An index of Pebble's tables** (`store/lookup`) | clean up to 290,000, 366,000 at best (one run each, with the other changes of [background-work.md](background-work.md)) |
| `DB.Get` | not built: it stops at the first hit, but keeps the block cache, and cannot be fixed to a version under the store's lock |
| Mapping the tables | not built: their pages would count as resident memory |
| An own storage engine | not built: it would repeat compaction, the manifest and range deletions |

The index alone, on a shared machine: 85,000 of 120,000 operations/s succeeded before, and all of 170,000 after.

The index holds each table's filter and block boundaries, 1.5% of the data, within the block cache's budget. A lookup probes the
filters from the newest table on, reads one block into a reused buffer and verifies its checksum. Whatever it cannot decide goes to
Pebble, which therefore still reports all damage. It is off for a store above 72 times the block cache, 4.5 GiB by default. The price
is a dependence on Pebble's row block format; a table of any other format falls back.

What remains of a get is the system call (half) and waits for memory in filters and boundaries.

With random holds and up to 20 sublevels, the filters were 29% of the core. A lookup now hashes its key once, and loads the lines of all
filters together: 10% (`BenchmarkExpiringHolds`, shared machine, one profile each, the second of half the length).

Two more changes were tried on half gets and half puts over 256 MiB: the store alone, three runs each, side by side on a shared machine.

| Variant | CPU time per operation | Decision |
| --- | --- | --- |
| As it is | 3.6 to 4.1 µs | |
| Huge pages for the whole heap | 3.2 to 3.3 µs | dropped: the kernel can fill released pages again, which the memory budget cannot see |
| Blocks of 2 KiB | 3.0 to 3.6 µs | dropped: the index would cover a third less data |

**Wrong guess.** Tables with a range deletion were first left to Pebble, as rare. But each expiry sweep wrote one that spanned all
keys, so holds beside expiry spent 48% of the core in the iterator again. The index now knows the deleted spans, and a sweep puts its
deletion in a table of its own.

A checked run with moves on several cores then crashed: a part of a checkpoint can hold only range deletions, and Pebble gives such a
table one empty block with an empty separator. The package's random test had never written one.

## Scans

Scans were the worst gap among the operations. Beside writes, a third of a scan was binary searches in the cache's sorted runs, each
step a miss of the processor's cache. Runs now have abbreviated keys, and the first nodes of all runs are loaded together:
`BenchmarkHotScan/limit=10` fell from 40 to 41 µs to 23 to 29 µs (shared machine, two alternating runs).

A store that takes no more writes keeps up to seven sublevels, and a scan reads a block in each. Pebble's read sampling is now on:
scans of 50 among 1.75 million keys that were written in random order rose from 13,000/s to 30,000 to 40,000/s once it had compacted
them (the store alone, one run).

**Wrong guess.** A cluster showed no such compaction, so I wrote a trigger of my own, which showed none either. The generator had
loaded the keys in order, and the tables did not overlap. What such a scan costs is Pebble's block cache, as it was for gets.

### Scans through the index

Scans of 50 keys still fell from 40,000/s at 200,000 keys to under 10,000/s at 2 million. The roofline is about 12 µs a scan, derived
from the parts of a profile: one read of 12 to 16 KiB from the page cache (4 µs), its checksums, 50 records decoded and encoded (3 µs), and 7.5 kB
sent to a socket (5 µs). The leader's profile at 2 million keys had 100 µs a scan (shared machine, as are all figures of this section):

| Part | Before | After | Change |
| --- | --- | --- | --- |
| Reading the tables | 38 µs | 12 µs | `lookup.Iterator` merges the runs of the index, and reads a table's adjacent blocks in one call |
| Copying the cache's changes | 26 µs | 6 µs | It stops where the index says that the disk alone fills the page twice; the searches of all runs advance together |
| Sockets and the rest | 39 µs | 12 µs | None in the code: at 30,000 scans/s for 8,000, more scans share a frame |

**Wrong guess.** I had blamed only the block cache. But each scan also copied the next 50 changed records, even if they lay a million keys
beyond its page. The same step was 40% of a scan of 200,000 cached keys, half of it in 13 binary searches that each waited for memory.
It also skipped clean records without a bound, so one dirty key among 400,000 clean ones made a scan visit them all under the lock. Clean
records now count towards the page.

- The estimated end only saves time. If deletions leave the page short, the scan runs again without it, so a page is still one state.
- Reading the disk first and merging under the lock would avoid the copy, but must buffer the disk's records. It was not built.
- Where the index cannot answer, the scan continues in Pebble at the same key.
- Pebble compacts overlapping tables only if its own iterators read them. One in 16 scans of such tables therefore goes through Pebble, which takes
  about a tenth of their time. The trigger comes eight times later than before. A trigger of our own would need manual compactions, which block the automatic ones.

On a quiet machine, three runs of `operations.sh ramp` per cell. The best clean second, and in parentheses the best second:

| Commit | 200,000 keys | 2 million keys |
| --- | --- | --- |
| afe528d, before; peaks 60,000 and 25,000 | 50,000 to 58,000 (58,000) | 9,500 to 18,000 (22,000 to 24,000) |
| 5ac1ce9; peaks 110,000 and 80,000 | 25,000 to 30,000 (63,000 to 69,000) | 26,000 to 38,000 (60,000 to 63,000) |
| 16eb88a; peaks 85,000 and 75,000 | 27,000 to 36,000 (69,000 to 72,000) | 24,000 to 32,000 (44,000 to 60,000) |

**A cached scan did not get cheaper**: 43 to 44 µs of the leader's time against 41 to 43 µs, at 20,000 scans/s (shared machine, three alternating runs).
Capturing the changes is still 40% of it, mostly waits for memory, and sockets are a quarter.

**The lower clean rate at 200,000 keys is not explained.** Every run, old or new, has a second above 50 ms between 25,000 and 40,000 scans/s, and
only the old runs, with their slower ramp, were clean again. The new runs were also the first on their machine. With equal ramps on the shared
machine, three pairs showed no difference.

I suspected the connection's congestion limit: scans produce 5 MB in one time slice, and from 3 MiB their reads were postponed. In one pair of runs on the
shared machine, 10 MiB lowered the p99 at 51,000 scans/s from 455 to 57 ms, so the limit became 8 MiB. The last row does not confirm that gain.

What remains: after uniform overwrites a scan reads one block in each sublevel. Beside as many puts it cost about 90 µs, a quarter of it in those reads.

`TestScansOfManyBlocksMatchArray` is new, because the keys of `TestStoreMatchesMap` fit one block. Each defect was planted in turn:

| Defect | Failing tests include |
| --- | --- |
| The oldest version of a key wins; range deletions are ignored | both models, `TestLookupsMatchAMap` |
| Pebble continues one key late | both models |
| The estimated end counts as the end of the span; a short page is not repeated | only the new model |
| A run of the cache is cut at an equal abbreviation | `TestSeekMatchesSortedKeys`, `TestStoreMatchesMap` |
| The last block is reused for another table | `TestLookupsMatchAMap`, `TestStoreMatchesMap` |
| The filter's hash does not extend the sign | `TestFilterAgreesWithPebble`, `TestStoreMatchesMap` |

## Size reports

The search for a large route's midpoint bisected down to one key, 7% of the leader's core. It now stops within 3% of the middle.

Beside sequential holds that expire, its iterator passed millions of deletions: 13% of the core, and growing. A large span is now divided at the
start of a table, which reads no record ([expiry.md](expiry.md)).
