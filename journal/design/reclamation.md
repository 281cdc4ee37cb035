# Files that follow the live data

## Problem

Four faults had one cause: nothing but a growing level made Pebble rewrite a table. All were measured on real processes.

| Load | Result |
| --- | --- |
| Delete every key of an idle or full group | Hundreds of MiB stayed; writes were still refused after 300 s; an empty scan took 1.4 s |
| 2,000 ascending keys/s of 2 kB with a TTL of 10 s | 953 MiB after six minutes, for 38 MiB of live data |
| Slow, time-ordered keys | One table for each checkpoint, in the last level. At 310,000 tables the node lost its leadership |
| Scans of limit 1 over a million deletions | 36 to 39% of other operations failed, because a scan's bound counted only live records |

Expiry was also expensive: an index entry, a lookup and a deletion for each key, and then the compaction of all three.

## Options

| Option | Assessment |
| --- | --- |
| Manual compactions, beside the expiry index | Not built. They leave the last level alone unless a table above overlaps it, block the automatic ones, and keep expiry's cost |
| Expiry as a table property | Not possible: Pebble passes no values to property collectors |
| All compactions our own, into one level | Not built. At 60 GB each 1.5 GB of level 0 would rewrite everything: 83 MB/s at the normal load of a ticket shop (derived) |
| **Sample the tables, and rewrite regions with much garbage** | Chosen. Pebble still compacts live data |

The reclaimer reads 16 samples of each table once. After each checkpoint it sorts all samples, and cuts them into regions of 16 MiB. It
replaces a region by its live records, with one ingestion that excises the span, if an eighth of it is garbage. Small files, and the time
that scans have wasted there, count as garbage too. That one mechanism replaced the expiry index, its sweeper, the spare-time
controller, the debt, and the one scan in 16 that fed Pebble's read sampling.

- Its share of the time grows with the square of garbage over live data, up to a third. Waiting makes a rewrite cheaper.
- Writes are shed only if garbage exceeds twice the live data and has grown at three checkpoints in a row. A sale's holds that expire together shed nothing.
- Removal is no longer exact: sparse garbage stays.

## A year of checkpoints

`BenchmarkAgedReplica` writes 1,051,200 checkpoints of three ascending keys, on a disk in memory (measured on a shared machine, one run each).

| Checkpoints | Data | Tables | One more checkpoint | A get | Bytes written for each byte |
| --- | --- | --- | --- | --- | --- |
| 5,000, first version | 2 MiB | 8 | 3.1 ms | 3.8 µs | 754 |
| 10,000 | 4 MiB | 8 | 1.1 ms | 3.3 µs | 46 |
| 1,051,200 | 454 MiB | 67 | 2.3 ms | 10 µs | 180 |

The first version merged each few small tables with the whole last region. A table that is 16 times smaller than its predecessor now starts a
region, so small tables merge in tiers. 180 times this trickle is 2.6 kB/s. The last row's gets miss the cache, and the others' do not.

## Wrong guesses

1. **Best region first.** With random keys and a TTL of 30 s all regions are alike, so the order followed the samples' noise. Slivers between
   rewritten regions kept whole files: 1,237 tables and 3.1 GB for 1 GB of live data. Continuing in key order gave at most 545 tables and 2.5 GB (shared machine, one run each).
2. **A piece of a file is a small table.** Each excision cuts about 20 files, so the pieces made their neighbours look worth merging. A piece now counts as its share of the file.
3. **Compaction and rewrites do not meet.** They took 16% and 12% of a leader's core for the same records. Pebble now starts no compaction while much is garbage, unless level 0 is at its limit.
4. **An excision is atomic for readers.** It is on the disk, but Pebble removes the old tables before it publishes the sequence number of the new ones. An iterator
   that opened in between saw an empty span. No test noticed for 50 minutes, because the lookup index answers most reads and ignores sequence numbers. The first run with the invariant
   "the index agrees with Pebble" failed. Readers now clone an iterator from before the excision; `TestReaderThatOpensDuringARewriteSeesTheRecords` failed three of three runs without that.
5. **A share of a third is a third.** Pauses of 400 µs lasted over a millisecond, so the reclaimer fell behind beside idle CPU time, and then took 42% of the core when level 0 became urgent.
   The pacer now makes up for a late timer, and the urgency rises later. At 140,000 holds/s with a TTL of 30 s on one group, 548,155 operations failed from the 78th second on before, and none in 108 s after
   (real processes on a shared machine, one run each; the second also has a faster merge).

An excision also removes data from Pebble's snapshots. So the reclaimer leaves little garbage alone during a rebuild, and otherwise the rebuild keeps its iterator and its files.

## Restarts

A replay of 30 s of log with cold caches took up to 16 s on a disk of 100 IOPS. Checkpoints now come every 10 s, and [read-ahead](../measurements/cold-sale.md) serves the replay's reads. The slow disk was not measured again.
A deeper level 0 would have made Pebble's waits for compactions longer, at both ends of a restart. A scheduler of our own now starts none before the store is open, and closing fails their writes.

## The reserve of a small disk

Writes were refused below a tenth of a small disk, whatever the cache held. On three 400 MiB file systems in memory, filled
with 1,000-byte values, the last checkpoint then did not fit. Deletions were accepted but could never follow it to the disk, so
writes were still refused two minutes after every key had been deleted (measured, one run). The reserve now includes the
unwritten records, and each entry counts against it between two measurements. With the same steps, at two write rates, the
first write after the deletions succeeded, and the store shrank from about 240 MiB to 9 MiB within 12 s (measured, one run each).
