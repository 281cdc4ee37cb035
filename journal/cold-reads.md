# Reads that miss the cache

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

## Size reports

The search for a large route's midpoint bisected down to one key, 7% of the leader's core. It now stops within 3% of the middle.
