# A rebuild copies table files, from a follower, at the pace of the clients

## Problem

A snapshot was a stream of records: the leader merged its tables, and the receiver built new ones. It was limited to 64 MiB/s, and paused four times as long as it had read.
With 11 GB it ran at 19 to 36 MB/s when idle and at 3 to 10 MB/s under load, so a group of 60 GB had two replicas for hours. The aims are 400 MB/s, and 150 MB/s at half of the group's capacity with a p99 below 50 ms.

## Design

- **Format.** A layout (sizes, bounds, levels, generations) and then the files of one checkpoint. The receiver renumbers files and sequences, stages them unlisted in its database's directory,
  and installs them in one change of the manifest. A start removes what is unlisted, so a crash needs no step of its own.
- **Damage.** The sender verifies every block before it sends it, against an index that it reads from the file again. It stops as corrupt at its own damage, so the right replica is rebuilt.
  Checking at the receiver instead would fail each attempt, and never tell the sender. A CRC-32C covers the way from there.
- **Page cache.** The sender reads directly. The receiver writes through its page cache: all that it had there is obsolete, and a store that fits in memory starts warm. Above four memory budgets it writes directly.
- **Disk space.** The sender keeps a file only until it has passed it, and sends the newest first. The receiver refuses a layout that exceeds its free space, before it writes a byte.
- **Pace** (`protocol/bulk`). The leader compares the mean latency of each 50 ms with the lowest of the last 10 s. The rate falls by 30% if that is 8 ms more, and otherwise grows. Shedding selects the minimum.
  Followers get the verdict with the replies to their queries. The copy stays at twice the log's rate whatever the pace. The window follows the delay of its acknowledgements, from 1 to 16 MiB.
- **Sender.** The leader asks a healthy follower once, and sends the next attempt itself. Raft needs no change: to the leader it is the case of a copy from an earlier leader, which it already awaited.

| Option | Verdict |
| --- | --- |
| Records without pauses | 158 MB/s with a whole core of the sender (measured earlier). It drops the garbage, but costs several times the CPU |
| Files from a pin | A pin holds all files until the end, and needs hard links and a lease. References in memory end with the process, as the copy does |
| Resume a broken copy | Not built. The sender would have to keep the files that it has passed. A restart costs minutes now |
| The receiver pulls from `bulk.Service` | The frames of release 0.2.0 must stay for a rolling upgrade, so there would be two protocols. Both use the same `bulk.Sender` instead |
| Delete the format of records | Not yet: a replica of release 0.2.0 reads and writes only that. It is one file, `snapshot_records.go`, and ends with cluster version 3 |

## Results

`benchmarks/largecluster -data-mib 1200 -limit-mib 400`, with TLS and one core a node. The tables had about 1.3 times the live data, and rates count only the latter, from the start of the empty node until it is a voter.
All figures are measured **on a busy machine** with a shared disk, in one run unless several are listed. A [quiet machine](../measurements/copies-and-reads.md) was measured later.

| Step | Idle, MB/s | Beside 10,000 operations/s | Beside half of the capacity |
| --- | --- | --- | --- |
| Records, fixed pace | 28 | 25 MB/s, p99 82 ms | not run |
| Files from the leader, at most 64 MiB/s | 53 | 53 MB/s, p99 37 ms | 25 MB/s, p99 281 ms |
| Files from the leader, no limit | not run | 50 MB/s, p99 223 ms | 43 MB/s, p99 496 ms |
| Files from a follower | 171 to 234 | 200 MB/s, p99 20 ms | 120 MB/s, p99 32 ms |
| Reused buffers for chunks | 197 to 259 | not run | 108 MB/s, p99 39 ms |
| Direct writes | 198 to 215 | not run | not run |
| The next extent is read while one is sent | 186, 235 | not run | not run |
| The same build, while other work saturated the disk | 101 to 148 | p99 86 ms | 15 to 42 MB/s, p99 79 to 1,008 ms |

No operation failed, except in two of the four runs of the last cell: 6,866 and 24,277. Their cause was not isolated. Minutes later, 14,000 operations/s without any rebuild had a p99 of 62 to 89 ms,
and the disk wrote 457 MB/s. The pacer then takes the delays of other programs for its own, and stays near its minimum.

The leader spent 90% of its core on 10,000 operations/s of uncached keys, and a follower 35 to 45%, which probably explains the gain of the fourth row. The machine's load also differed between rows.
The last three steps lowered the receiver from 86% to 56% of its core in profiles. Their gains in rate are within the noise. Each end takes about 2 CPU seconds for a GB there, of which TLS and the socket have half.

## What failed on the way

| Attempt | Effect | Change |
| --- | --- | --- |
| Only a follower that Raft replicates to may send | The receiver's start begins a term, in which each follower is probed at first, so the leader mostly sent | Any healthy follower that has applied the start of the leader's log |
| A sender notices a lost receiver by its silence | After a power loss and a quick start, the receiver was not silent, and nothing closed the old connection. The rebuild waited a minute in 2 of 300 seeds | The sender also stops when the receiver reports no snapshot |
| A requested transfer of the leadership needs only a complete log | Under load, a rebuilt replica is a voter before its replay has ended. It handed the leadership back, which the command repeated for 10 s | The leader also waits until the target has applied about what it had a tick earlier |

## What remains

- The pace needs a lower latency to compare with. It cannot tell its own effect from that of other programs or of merges.
