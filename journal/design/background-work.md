# Background work beside a busy core

## Problem

A group near its capacity had a latency spike at every checkpoint, and a sale at 4 C on six groups had unclean seconds at the end
of its ramp even when it was split in advance. All figures are measured. "Shared" means a machine with other work on it.

There were three causes:

1. **The kernel gives a running checkpoint half of the core.** `runtime.Gosched` only moves it to the other thread. At 85% load,
   100 ms of table writing builds a backlog of about 70 ms.
2. **All replicas wrote at the same log size**, and evenly split groups at the same time: a burst on the disk that every log waits for.
3. **A log of 256 MiB was still growing at the peak.** 4 C writes 785 MB/s in all, and the disk takes 660 MB/s on new blocks and
   1.3 GB/s when overwriting. An earlier attempt ([tail-latency.md](tail-latency.md)) ran below that rate and saw no effect.

## Options

`sale-capacity.yaml` at 1,585,000 puts/s, split in advance, 22 s, one run per cell. In the left column the host took 20 to 55 s of
CPU time from the run, in the right one about 5 s. The figure is the worst second's p99 in ms.

| Variant | Busy host | Quiet host |
| --- | --- | --- |
| Unpaced, checkpoint at 256 MiB of log | 234 | 54 |
| Paced | 84 | |
| Paced, log written with `O_DIRECT` and `O_DSYNC` | 47 | |
| Paced, checkpoint at 16 times the hot set | | 26 |
| That with direct writes | | 18 |
| **Paced, checkpoint at 8 times the hot set** | 31 | |
| That with direct writes | 50 | |

One full run of 70 s with the chosen variant, on a busy host: no failure, 9 to 27 ms in every second of the peak, but 86 and 76 ms in
two seconds of the ramp, while the logs still grew. The generator fell behind in one of them.

Pacing alone, on one group at 330,000 puts/s (shared): the seconds with a checkpoint fell from 66 to 71 ms to 30 to 37 ms.

Direct writes were a throwaway patch. In a loop of 150 kB writes they saved 25 to 45% of the CPU time of a sync, but the sale
shows no consistent gain, and they need aligned buffers, a second descriptor and a path that the simulated disk does not test.

Not built: a lower thread priority, because Pebble starts its own goroutines and a starved thread can hold the runtime's locks;
and filling the log's files with zeros at the start, which helps only a node's first minute.

## Choice

- A **pacer** sleeps after each 200 µs of work, so that the job gets the share of time that its schedule needs. A checkpoint must end
  within 2 s, before the log has grown by half again, and before the next segment is 80% full. Compaction's share grows with the
  depth of level 0; [expiry.md](expiry.md) has a sweep's. A job that is behind does not sleep, so pacing never lowers the capacity.
- A checkpoint starts when the log is 8 times the hot set, at least 32 MiB, times a random 0.75 to 1.25. It adds about 10% to the
  bytes written for a small hot set.
- Tables are written in steps of 128 KiB. Pebble made one system call for each 4 KiB block.
- Tables are deleted one at a time: removing 32 MB took 12 ms on a file system that discards blocks. Pebble's own deletion pacing
  also delays `Close`. The gain was not measured by itself.
- With several cores, the parts of a checkpoint are written in parallel.

Wrong guess: `/proc/PID/io` showed 305 bytes written per 160-byte put, which suggested that large folios amplify the log's writes.
The device's own counter showed 5 to 12%.

Wrong guess: that a checkpoint of a large set, which takes a quarter of the core for 2 s, caused the unclean seconds of the mixed load over 256 MiB. With 6 s
for 2, three runs on a quiet machine had 28, 30 and 30 clean seconds of 30, and so had three without. In the first of two rounds of four groups, three
groups had unclean seconds, whatever their version; in the second none had. The 2 s stay.

## The shape of level 0

Each checkpoint adds a sublevel. Its tables used to end at arbitrary keys, so a compaction of one pulled in its neighbours in every
older sublevel. They now end where the previous checkpoint's did. `BenchmarkColdPut`, 20 million puts over 10 million keys at
saturation, one core, tmpfs, shared, one run each:

| Aligned | Sublevels that start compaction; make it urgent | Base level | Compacted bytes per put | ns per put |
| --- | --- | --- | --- | --- |
| no | 4; 12 | 1 GiB | 349 | 3,022 |
| yes | 4; 12 | 1 GiB | 175 | 2,431 |
| **yes** | **8; 20** | **1 GiB** | 113 | 2,339 |
| yes | 8; 20 | 256 MiB | 98 | 1,629 |
| yes | 8; 20 | 4 GiB | 197 | 2,337 |
| no | 8; 20 | 4 GiB | 572 | 4,169 |

The runs end with about 1 GB in level 5, so they understate the steady state, most for the small base level, which also adds a level
to a large store. The price of a deeper level 0 is paid by scans ([cold-reads.md](cold-reads.md)).

Pebble's value separation was not tried for 1 MiB values: ingested tables cannot refer to blob files, so it would save only the
second and later rewrites.

## Memory

Floods of 1 MiB values, 40 kB values and 8-byte values stayed within the default budget. Two excesses were found:

- A budget of 128 MiB reached 203 MiB, because the log's buffers and the values in flight do not shrink with it. Small budgets now
  give the store less, and the minimum is 256 MiB.
- By reading the code: one entry of expiry changes could copy thousands of 1 MiB values into the cache on every replica, and again at
  each restart. An entry now stops after reading 8 MiB, and the leader proposes the rest again.

A stopped follower did not take a node above 433 MiB, with small or 1 MiB values, nor with 438,000 retained entries. Retained entries stay on the disk, but their
index took 72 bytes each, and a 40-minute rebuild retains about 4 million (extrapolated). Terms, types and segments are now run-length encoded, which leaves 20 bytes.
A lower limit on their number would make such a rebuild start again for ever. Paging the index out was not built.

An idle node keeps its caches. Dropping them would make the first second of a sale slower.
