# One compactor with tiers and a sweep, instead of Pebble's levels

## Problem

With [a gradual throttle](compaction-backlog.md), Pebble's compactions ended the write outage, but nothing above 2 GiB had been run. At 11 GB with a fifth
of that as memory, three minutes of uniform overwrites took the rate from 530,000/s to 130,000 to 180,000/s. The tables grew to 1.9 times the live data, and level 0 to 50 sublevels
(measured, store alone, one core, busy machine). The aim is 1.6.

Two owners also competed for the tables. Pebble has no compaction filter and leaves its last level alone, so a reclaimer removed expired records by excisions. That needed a gate
for Pebble's compactions, weights for its sublevels, clones of iterators during an excision, and a spare manifest, because Pebble ends the process if it cannot write one.

## Options

| Option | Verdict |
| --- | --- |
| A: keep Pebble's levels, and tune them | Each level is rewritten several times for each byte that passes, and 60 GB has one more level. Expiry still needs its own pass. The figures are below |
| Keep Pebble's database, and run all merges as excisions | An excision removes *all* tables of a span, so only full merges are possible. At 60 GB a key would have 150 to 300 tables between two of them (extrapolated) |
| Fixed partitions, each with its own runs | A checkpoint of 200 MB gives each of 250 partitions a run of 0.8 MB, so partitions would share files anyway. They also need splits and merges |
| An own manifest in a new format | It needs a migration, and the old engine too, because a node may return to release 0.2.0 until the cluster version rises |
| **B: an own set of tables, in Pebble's formats** | Chosen. There is nothing to migrate, and either build opens the other's directory |

Pebble's manifest can say all that tiers need. A table may be a part of a file. Level 0 is ordered by sequence numbers, and a table with a single one gets it from the manifest,
not from its file. So the output of a tier takes the number of its newest input. The model test of `lsm` hands the directory to Pebble at random steps, with its consistency checks on,
lets it compact, excise and delete ranges, and takes it back. Pebble still writes the sstables, and its block iterator decodes them.

## Design

- A **tier** merges consecutive generations of level 0, in key order and in steps of two tables. Each step cuts its inputs, so the extra space is one step, and a crash loses only that.
  A tier is due when the exponential of the entropy of its generations' sizes reaches 8. That is the fan-in for equal sizes, and the right measure for others: it is the gain in the mean
  logarithm of a generation's size for each byte written.
- A **rewrite** merges all tables of a region, and drops overwritten, deleted and expired records. The former reclaimer's samples select the regions. Under uniform overwrites the rewrites
  become a sweep over the keys. With garbage of 0.4 of the live data on average, it finds 0.8 at its cursor, and writes 1.25 bytes for each byte overwritten.
- A table that overlaps nothing older sinks to the bottom by a change of the manifest, so ascending keys are written once. One that has expired as a whole is dropped in the same way.
- A deleted span is cut from the tables' bounds. There are no range tombstones any more; those of release 0.2.0 are still read.
- Tables grow with the store, from 8 to 64 MiB, so a change of the database handles about 2,000 of them at most.
- A failed write of the manifest is an ordinary error. Its files stay until a new manifest has replaced the doubtful one.

Roofline: a write is stored by a checkpoint, by one tier (two from about 30 times the memory budget on) and by 1.25 rewrites, so 3.3 to 4.3 times.

## Results

On the busy machine, with a shared disk, one run each. The store alone ran as `benchmarks/largedata -data-mib 11000 -memory-mib 600` on one core, in a cgroup of 2,200 MiB.
Its CPU time includes about 0.5 µs of the benchmark's own, and its sizes omit the tables that are being written.

| Store alone, 11 GB | A, seconds 140 to 190 | B, seconds 130 to 260 |
| --- | --- | --- |
| Overwrites/s | 129,000 to 178,000 | 189,000 |
| CPU µs a write | 5.5 to 7.3 | 4.9 |
| Tables for each live byte | 1.86 to 1.91, rising | 1.47 to 1.50; 1.52 at the peak |
| Overlapping tables in level 0 | 47 to 52 | 9 to 19 |

With 5.8 GB and a budget of 200 MiB, which is the ratio of 60 GB to a node of 4 GiB, B had 172,000/s in seconds 100 to 200: 5.2 µs a write, a write amplification of 4.2, and a peak of 1.53.
A first run of that fell to 36,000/s. Its `GOMEMLIMIT` was below the budget plus the benchmark's own memory.

Three real nodes with TLS and one core each, from `benchmarks/largecluster`, with a memory limit of 320 MiB:

| Load | Result |
| --- | --- |
| Overwrites of 1.2 GB that release 0.2.0 had aged to 1.95 times, for 2 minutes | 119,000/s at 73% of the leader's core: the compactors waited for the disk. Tables took 1.52 to 1.60 times the data from the 30th second on. 5,495 writes failed before that; see the last row below |
| 10,000 operations/s on 1.6 GB during a rebuild; during a backup | None failed; p99 21 ms; 19 ms. The copies ran at 23 and 41 MiB/s |
| 140,000 holds/s with a TTL of 30 s, for 4 minutes (512 MiB, limit 1 GiB) | None failed, at 78% of the leader's core. In an earlier run of 100 s, 16% failed during 40 s in which another program on the disk also slowed down |
| One counter at 140,000/s with idempotency keys, for 100 s (the same) | None failed, at 67% of the core |
| Gets, by a build with Pebble's database, of the directories that B had written | All answers right |

The rebuild had failed clients because of read-ahead, serial reads and the reclaimer. Those changes were not measured one by one. A backup's iterator now continues from page to page, instead of seeking in each table.

## What failed on the way

All measured on the busy machine, store alone, one run each.

| Attempt | Effect | Change |
| --- | --- | --- |
| Regions with under half of the highest priority wait, as in the reclaimer | One sliver with priority 1 deferred 85% of the regions, and the rest were chosen by the noise of 30 samples. Each rewrite then cut two files. At 11 GB the rate fell to 30,000/s, at 1.63 times the data | Only a region that is three standard deviations below the *mean* waits. At 2 GiB, together with the next two rows: 208,000/s instead of 167,000/s, and a peak of 1.54 instead of 1.65 |
| The fan-in falls with the depth | During a burst it reached 2, so the compactor merged pairs just when it was behind: 60,000 to 70,000/s for 40 s at 11 GB | It falls only while no tier is unfinished |
| Every due tier is merged | The second tier rewrote 650 MB of a store of 2 GiB, seconds before the sweep read it | While the sweep runs, a tier of over a sixth of the data waits until 24 tables overlap |
| The throttle sees only overwritten versions | The tables reached 1.83 times the data, because cut files kept their size | Their unused parts count too |
| The rate halves with each third of the limit, from 128 MiB/s | Plans lag by seconds, so the rate swung between 13,000/s and 550,000/s | Each half, from 64 MiB/s |
| Tiers also merge holds with a TTL of 30 s | 3.7 µs a hold, against 2.7 µs with Pebble, whose level 0 had weights for new keys | Tables that expire within two minutes are exempt, and dropped whole: 1.8 µs against 2.4 µs, and 1.0 GB of disk against 3.0 GB |
| A table ends only at its size | One with both `hold/` and `user/` keys never expires, and kept the newer ones above it from being dropped: 1.2 GB of tables for 0.76 GB of holds on real nodes | A table also ends where the prefix and the kind of lifetime both change: 0.85 GB, and 5.0 instead of 5.6 µs on the leader |
| An index loads at its first lookup | After 40 s of blind writes, conditional puts loaded hundreds of indexes one at a time, and 8,200 failed. One round held its version for seconds, so the tables grew to 1.95 times the data | Every index that fits is loaded with its table. The eviction of idle ones is gone |
| The rate follows the pressure alone | After the upgrade of a store with much garbage, writes failed as overloaded for some seconds, although the compactor ran at full speed. A late estimate probably took the rate to its minimum | At least a sixteenth of what merges write is admitted |

**Wrong guess.** The merge loop was expected to limit the rate. The policy did: the first three rows cost more than the whole loop.

## What remains

- A merge takes about 700 ns for each record that it writes (busy machine). The kernel's page cache has 45% of that, the table writer with its filter 25%, and the iterator 20%.
  Direct I/O should save about a third, and would leave the page cache to reads. It was not built: a store that fits in memory must keep its outputs cached, so it needs a rule to choose.
- Nothing ran at 60 GB, for longer than five minutes, or on a quiet machine.
- Cached puts right after aging spent about 7% of a leader's CPU on rewrites (one profile). On a fresh store, `BenchmarkHotPut` took 424 to 600 ns against 431 to 557 ns (four alternating runs).
- One goroutine merges. Further cores take checkpoints and requests, but no second merge.
- Tiers rewrite new keys that Pebble's weights left alone for up to 100 checkpoints. In the first two minutes, holds with a TTL of 10 minutes and idempotent writes cost 10% and 13% more CPU in the store.
- The iterator has no block cache. If the index exceeds its memory, a lookup in a table that is not loaded opens the file and reads two blocks.
