# One group on four cores

**Problem.** Four cores a node should give 2.5 times one core, on gets and on puts over 10 million keys. Both gave about 2.0. All
figures are measured. "Shared" means a machine with other work on it, the data in tmpfs, and a generator that only encodes and counts frames.

## Gets: receiving and reading

Four cores gave 1.8 to 2.0 times one core, and the leader was 60% busy.

- **The benchmark was a limit.** Its threads wrote to shared cache lines, and four clients did not
  saturate even one core (80%). Fixing both raised one core from 2.0 to 3.3 million gets/s and four from
  2.7 to 6.7 million, in separate runs, so the ratio stayed at 2.0.
- **Receiving did not overlap with reading.** Go polls the network only when a processor is idle, and
  the read workers occupy all of them. So a cycle was 55 ns a get of serial intake, then 370 ns on four
  cores, which predicts the measured 6.8 million and 72%.

Measured with a generator that resends encoded frames, on a busy machine, two to four runs of 2 s each:

| Variant | Gets/s, millions | Leader's use of 4 cores |
| --- | --- | --- |
| Before, 16,000 in flight | 6.1 to 6.3 | 81% |
| Workers write large responses themselves | 5.4 to 6.2 | 73 to 78% |
| Workers yield between tasks | 6.4 to 7.0 | 84% |
| Both | 6.3 to 7.8 | 80% |
| Both, 33,000 in flight | 6.3 to 6.8 | 77 to 86% |
| **That, and a worker wakes the poller after each write** | 6.7 to 7.5 | 91 to 92% |
| That with 4 workers on 6 processors | 6.9 to 7.5 | 99 to 100% |

The last row was not kept: reads from the disk need more workers than cores, and it served no more gets.

## Gets: the intake's mutex

With the real client on an idle machine, those changes still gave 5.6 million gets/s at 75% of four cores, against 3.1 million on one.
Neither more operations in flight (131,000) nor more processors (8) raised the utilization. A scheduler trace showed threads that slept for
microseconds and then waited up to 3 ms behind another thread while a core was idle. The likely cause of the sleeps was `Server.mutex`: the intake decoded
every operation under it, which took about half of one core, and each worker needs it at the end of a task.

The intake now decodes and routes a request before it takes the mutex, into runs of about 20 gets. Under the mutex it admits and copies a run
at once, unless one of its operations might be sampled or refused; such a run takes the old path, so the outcome is the same.

Millions of gets/s on four cores. Columns with intervals switch variants inside one leader ([client-connections.md](../design/client-connections.md)) and give the
median of 5 to 8 intervals. Compare within a column.

| Variant | Idle machine, intervals | Shared, intervals | Shared, two runs | Idle machine, intervals, later |
| --- | --- | --- | --- | --- |
| Before | 5.4 | | 5.0 to 6.4 | |
| Prefetching a record's fourth cache line (one core: 2.7 to 3.4) | 5.5 | | | |
| That, and result buffers per worker instead of per task | 5.7 | 8.4 | | |
| That, and a full task asks for its quorum round at once | | 9.2 | | |
| **That, and runs** | | | 7.5 to 10.1 | 8.5 |
| The last variant of its column on 5 processors | 5.8 | | | 8.5 |
| With 4 workers instead of 20 | | 9.2 | | |
| With 4 workers on 5 processors | | 10.1 | | 8.3 |
| With 4 workers that yield through a pipe | | 9.2 | | 8.3 |

Runs were not measured apart from the three changes before them. With them the leader is 93% busy, and nothing in the last three rows gains more.

Yielding through a pipe was a throwaway patch: a worker writes a byte and waits for it, which makes the runtime poll the network. `runtime.Gosched` does not.

## Cold puts

One profile and a log of the checkpoints showed two serial stages.

- **The first checkpoint ran on one core,** because parts were divided at the previous checkpoint's cuts. It took a second, the cache filled, and writes were
  shed: that was the high p99. Later checkpoints had 7 tables for 4 cores, in parts of 54,000 to 114,000 records. The first cuts now come from a sample of the
  keys, in a multiple of the cores; the parts have 86,000 to 93,000 records.
- **Sorting was 40% of the apply executor's time.** With several cores, another executor now sorts each full run of new keys. One core still sorts at once, while the keys are cached.

Idle machine, one run of 2.5 to 3 s for each cell, in thousands of puts/s with the p99 in ms. The first row is from another hour, with 32,768 in flight
instead of 20,000, and its disk had not been written before.

| Variant | tmpfs, one core | tmpfs, four cores | Disk, one core | Disk, four cores |
| --- | --- | --- | --- | --- |
| Before | 664 (25) | 1,242 (173) | 369 (51) | 813 (357) |
| Even first cuts | | 1,308 (62) | | |
| **That, and concurrent sorting** | 640 (31) | 1,482 (45) | 457 (34) | 1,320 (39) |
| That on 6 processors | | 1,512 (37) | | |
| Checkpoints yield through a pipe | | 1,333 (90) | | |
| Checkpoints end by 50% of the next segment instead of 80% | | | | 1,144 (40) |
| Both of the last two | | 1,573 (57) | | 1,166 (42) |

The last four rows are within the noise or worse, and were not kept. At 1,320,000 puts/s the three nodes write 1.18 GB/s to one disk, whose limit is about 1.3 GB/s: each
value is written to the log and to a table, on each node. Only separate disks, or tables that refer to values in the log, would go much further.

[first-figures.md](first-figures.md#cores) has the final comparison. In it, one core's puts vary more than those of the tag `baseline`, and two of three runs are
lower, which raises the ratio.

**A repeat showed no regression.** Four more alternating runs of 2.5 s,
on another machine of the same kind, gave 371,000 to 400,000 puts/s for `baseline` and 391,000 to 423,000 for 66084de (measured).
