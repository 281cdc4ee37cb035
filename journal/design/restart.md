# A restart loads all indexes first, and replays few reads

## Problem

With 11 GB a replica, the first write after a kill of all replicas came after 18 to 71 s. The replay loaded each table's index at its first lookup: one at a time, with about
twenty small reads each, under the store's lock. It then repeated the disk reads of up to ten seconds of conditional puts.

## Changes

| Change | Effect |
| --- | --- |
| `Open` loads the indexes, 32 at a time, before the replica joins its group | A replica cannot lead before it can serve, without a rule in the election |
| An index takes three reads and one pass, instead of Pebble's reader and a second pass. Its buffers are reused | 18 ms of CPU for each GB of tables (`BenchmarkOpen`, files in memory, busy machine). Without the reuse it was 33 ms |
| A checkpoint starts after about 24,000 disk reads of entries, and ends before as many more | A replay reads at most about 55,000 blocks |
| A plan of the compactor is kept for eight times as long as it took, up to 2 s. The first one takes an eighth of the time | Frequent checkpoints and the first samples after a start leave the core to requests |

Measured on the busy machine, one run each, together with overlapped reads. With 1.2 GB a replica and 320 MiB of memory, the first write came 1.6 s after the start, and each second of
the normal load was clean from then on (`benchmarks/largecluster -phases restart`). The store alone opened 11 GB in 1.1 s. That time is linear in the tables, so 60 GB should take about 6 s on one core (extrapolated),
and miss the aim of 3 s. The roofline is about 1.5 s, for reading 1.3 GB of indexes and filters.

## Other options

| Option | Verdict |
| --- | --- |
| Start at once, and keep a replica from leading until its indexes are loaded | It needs a new impairment in the wire format. If all replicas restart, each replay needs those indexes anyway |
| A checkpoint after 64,000 reads, at the usual pace | The write-back took 2 s, during which as many reads followed: 2.9 s to the first write, at 1.6 GB on a busy disk |
| Store each index in its form in memory | It would about halve the time. Pebble's writer has no public way to add a block |

**Cost.** At 40,000 conditional puts a second there are two checkpoints a second instead of one in ten, and so one more tier for those few bytes.
