# A sale on cold keys

## Problem

An event's seats have not been read when its sale opens. Nearly every operation then needs a record that only the source has,
and a random read outside the page cache takes 0.2 ms: about 5,000 a second for each reader. A trial with an earlier trigger
relieved warm sales, but a step over 3 million cold keys still failed 0.8 million operations. In sequence, the same disk delivers
those records hundreds of times faster.

## Designs

1. **Read ahead.** Each replica counts, by table, the reads that took over 50 µs. Once those of the last two seconds have cost as much as
   reading the whole table would, it reads that table into the page cache. Gets, applies and fetches all trigger it, so every
   replica starts at the first sign of heat and no message is needed. Fetches and the sweep still go through the target's log.
2. **Ship tables** (4d2ab78, with `SHIP_TABLES=1`). Each replica of the target writes a 2 MiB chunk of the sweep as a table and ingests it, and
   the log holds only the interval. That saves the log write, the cache and the later checkpoint. It was built on top of the first
   design, and is correct only without faults.

Measured on six groups, one core a node, TLS, with `scenarios/sales/cold-step.yaml` stepping to 200,000 operations/s. The cluster restarted after
the set-up and its tables were dropped from the page cache; the replayed log left part of the keys in the store's cache. An operator's split
followed the step by 55 ms, so the trigger plays no part. Three alternating runs on an idle machine; every history check passed.

| | Failed operations | Acquire, ms after the step | First 100 ms with a p99 under 50 ms | p99 of the second and third second, ms | Import ended, s |
| --- | --- | --- | --- | --- | --- |
| Before (7719359) | 568,000 to 599,000 | 1,460 to 1,610 | none in 6 s | 1,000 | 5.8 to 7.8 |
| **Read ahead** | 0, 0, 0 | 119 to 207 | 0.8, 0.9, 1.2 s | 44 to 53 | 3.8 to 4.9 |
| Read ahead and ship tables | 0, 324, 0 | 99 to 284 | 1.6 s, over 2 s, 1.1 s | 64 to 155 | 4.0 to 4.7 |

The second row also has the changes of [relief.md](../design/relief.md). Before, even Release took 1.5 s, because it waited in the log behind entries
that each read hundreds of cold records.

**Choice:** read ahead. The guess was that tables would end the import in a second, as a scan and an ingestion of this size do by themselves.
They ended it no sooner, and their larger steps delayed clients more. Relief does not wait for the import anyway: fetches carry the sale once the
source's page cache is warm. Making tables safe would need much more: a replica that missed one has to get it from a peer, and all replicas must
agree at each log index on which keys have a record.

With the scheduler's trigger (bcfa7b9), `workload run scenarios/sales/cold-step.yaml --groups 6 --cpus 0-17 --rate-scale 100000 --duration 9s --cold --check`
failed 52,005, 0 and 0 operations; the first run was the first load on a new machine. In the other two the p99 fell below 100 ms after 1.0 to 1.1 s, but stayed at 39 to 82 ms a second
for the rest of the run. So the target of relief in 1.5 s is **missed**. Letting the sweep also yield to fetches of over 15 ms showed no gain in three alternating pairs on three
groups (relief after 1.1, 0.7 and 0.2 s against 1.0, 1.6 and 0.2 s; shared machine, data in tmpfs), and was dropped.

## The first second, and the seconds after it

The p99 that stayed at 39 to 82 ms was the sweep's. At 64 bytes an operation ([relief.md](../design/relief.md#a-slower-sweep)) it is 20 to 34 ms. The failures come from the first second, in which
fetches wait for the source's disk; on four groups, the pieces were acquired within 60 to 110 ms.

Six groups, TLS, a step to 200,000 operations/s. Each pair of rows alternated three times on one machine.

| | Failed | p99 of the first second, ms | First 100 ms with a p99 of at most 50 ms, s |
| --- | --- | --- | --- |
| The slower sweep alone | 0, 41, 0 | 422, 696, 582 | 1.3, 1.3, 1.0 |
| A home follower for each span; queued tables that nothing waits for are passed over | 0, 0, 0 | 324, 582, 485 | 1.1, 1.1, 1.4 |
| The same again (5b9cc48) | 253, 205, 0 | 786, 676, 397 | 1.4, 1.3, 0.9 |
| **Read-ahead after 8 waits in 0.4 s instead of 32 in 2 s** (f675869) | 0, 0, 0 | 516, 475, 401 | 1.2, 0.9, 0.9 |

**Wrong guess:** that with a home each follower would read only half of the event. Each process's disk reads, sampled on a shared machine, showed that both still read all 437 MB. The likely
cause is that they must apply the operations that preceded the Release, which touch every table. The home's gain is within the variation between runs.

The same samples showed almost no reads for the first 0.3 s: uniform keys bring all 59 tables to the threshold together, and a follower reads serially. Hence the lower threshold. It needs about the same
rate of waits, so a large store under uniform reads should rarely reach it (derived). The leader had read its tables before the step in that run; why is not known, and it makes this test milder than a fully cold one.

**Not built:** parallel reads for the entries that a follower applies, which is what now bounds its first export.

## How to read ahead

400 MiB from the virtual disk with two readers, two runs each on a busy machine:

| Method | Time | CPU time |
| --- | --- | --- |
| Reads of 1 MiB into a buffer | 0.38 to 0.67 s | 0.35 to 0.49 s |
| **`readahead` of 128 KiB, waiting after each MiB** | 0.25 to 0.45 s | 0.31 to 0.32 s |
| Sequential reads with the kernel's own read-ahead | 0.09 and 0.17 s; with one reader 0.83 and 0.99 s | 0.07 to 1.0 s |

The last is the fastest when its large pages have been used recently, and otherwise the slowest (inferred: the host takes back free large pages). It also
queues up to 8 MiB ahead of the log's syncs. `readahead` copies nothing, so repeating it on a cached table is nearly free.

If the tables in use exceed the page cache, read-ahead evicts what it has just read. The threshold keeps its cost near that of the random reads
themselves, and a table is read at most once a minute. This case has only a unit test.

## Prepared spans

The import leaves a prepared span in the page cache, but not the piece that stayed, and not for hours. So the catalog lists a group's pinned routes in the reply to each
node's heartbeat, and the node reads their tables ahead each minute: at most 1 GiB, those whose pins end first.
