# The figures of commit 20e7920

These runs, with the targets of their time, were the manual's figures at commit 20e7920. Most are without TLS. The scripts that they
name are in that commit. [Performance](../../docs/reference/performance.md) has the current figures.

## On one machine

Every figure here is measured, on a 32-core AMD EPYC virtual machine whose host has other tenants. Each storage node has one
pinned core. All nodes share one virtual disk: about 660 MB/s on fresh blocks and 1.3 GB/s when overwriting. Traffic uses loopback.
Runs on six groups follow a write of 8 to 10 GB; on fresh blocks, a step to 2 C can exceed the disk and fail.
Values are 128 bytes; fsync, linearizable reads and exactly-once writes are on; answers are checked. Ranges include the worst run.

- An operation **fails** if it is refused, returns an error, is never sent, or takes over 1 s from its scheduled start.
- A second is **clean** if, for each stream, nothing failed and p99 was at most 50 ms.
- **C** is the highest open-loop rate of uniform puts over 200,000 keys that one group carries cleanly for 30 s.

### One group

`benchmarks/sale.sh calibrate` gave 560,000, 603,000 and 647,000 puts/s in three runs (af70b29). This page uses the median, **C = 603,000**.
That is 41 times etcd's best run below; the target of 25 times is met. The tag `baseline` gave 396,000 in one run that did not alternate with these.

The comparison with three members of etcd 3.7.4 is closed loop, on the same cores and disk, and needs 32 cores. One benchmark client ran
the tag `baseline`, etcd and commit ce9a699 in turn, three times. A trial lasts 1 to 3 s, so these are peak rates.

```sh
make build
(cd benchmarks/etcd && go build -o ../../bin/bench . && go build -o ../../bin/etcd go.etcd.io/etcd/server/v3)
benchmarks/etcd/compare.sh hollowbrook bin/hollowbrook
benchmarks/etcd/compare.sh etcd bin/etcd
```

Every p99 is within 50 ms unless it is shown. A ratio divides the current range by etcd's best run. The rooflines are derived from separate
measurements of sockets, fsync and a Go map; batching and the cache exceed the first three.

| Workload | etcd | `baseline` | Current | Roofline | Target |
| --- | --- | --- | --- | --- | --- |
| Puts/s, 200,000 keys | 11,100 to 14,700 | 658,000 to 921,000 | 637,000 to 859,000 | 360,000 | see C |
| The same with TLS | | 535,000 to 781,000 | 611,000 to 640,000 | | |
| Linearizable gets/s, 50,000 keys | 19,100 to 24,400 | 1,998,000 to 2,998,000 | 2,651,000 to 2,871,000 | 1,011,000 | 35 times: met (109 to 118) |
| The same with TLS | | 1,820,000 to 2,293,000 | 2,002,000 to 2,224,000 | | |
| Increments/s of one key (etcd: puts of one key) | 11,200 to 16,300 | 1,113,000 to 1,759,000 | 1,402,000 to 1,573,000 | 744,000 | 40 times: met (86 to 96) |
| Puts/s of 2,000 clients, one in flight each | 6,400 to 7,300, p99 403 to 541 ms | 54,500 to 65,100, p99 48 to 69 ms | 55,000 to 64,200, p99 45 to 46 ms | 75,000 | 5 times etcd's puts in the first row: **missed** (3.7 to 4.4); p99: met |
| Put latency of one client, p50; p99 | 1.2 to 1.4 ms; 2.1 to 2.5 ms | 0.7 to 0.9 ms; 1.0 to 1.2 ms | 0.8 to 0.9 ms; 1.1 to 1.3 ms | one fsync, 0.3 ms | no worse: met |

With 2,000 clients, a put costs the leader one read and one write of a socket. Those take over half of its core, and on loopback the write includes
the client's receive path ([journal/client-connections.md](../design/client-connections.md)). The clients use 18% of their cores.

`bin/bench` also searches for the best number of operations in flight, and says when its clients are the limit. [redis.md](../../docs/use/redis.md) compares the gateway with Valkey.

#### Cores

These are from the same runs. The target, 2.5 times one core, is met in each of them. A ratio compares the two trials of one run.

| Operations/s | One core | Four cores | Ratio | Four cores on `baseline` |
| --- | --- | --- | --- | --- |
| Gets | see above | 7,890,000 to 9,017,000 | 3.0 to 3.4 | 5,185,000 to 6,024,000 |
| Puts over 10 million keys | 397,000 to 604,000 | 1,204,000 to 1,523,000 | 2.5 to 3.0 | 1,222,000 to 1,274,000, p99 60 to 116 ms |

With gets, four cores are 91% busy. With puts they are 74% busy, and the three nodes write 1.1 to 1.4 GB/s, which is about the disk's limit. The puts start on
an empty store and end before compaction matters. On one core, `baseline` served 534,000 to 553,000 such puts/s; against that, the ratio is 2.2 to 2.8.
[journal/cores.md](cores.md) has the attempts.

#### Overload

`benchmarks/overload.sh 603000` offers 5 C to one route for 10 s, with the splitter off, under `--check`. A second route has a
stream from the same clients, and a third has one from another process. In three runs (6d7ab92) the checks passed, no
node exceeded 413 MiB, and no operation on the other two routes failed. The generator lagged in the first one or two seconds.

| | Three runs | Target |
| --- | --- | --- |
| Goodput, median second; worst | 530,000 to 670,000/s; 362,000 to 468,000/s | 0.8 C: **missed** in one to four seconds of ten |
| p99 of the other process, median second; worst | 38 to 42 ms; 53 to 98 ms | 50 ms: **missed** in one to three seconds |
| p99 of the same clients' other route, median second; worst | 38 to 42 ms; 213 to 268 ms | 50 ms: **missed** in two to four seconds |
| Clean again after | 0 to 1 s | 2 s: met |

A client keeps a second of excess operations in memory. While that memory grows, the client's other routes wait too.
[journal/admission.md](../design/admission.md) has the design, and the behaviour with 1 MiB values.

### Data larger than the cache

One group, uniform keys, written in advance. Other groups used the same disk, except in the first row.

```sh
DURATION=300 benchmarks/operations.sh hold 10000000 140000
benchmarks/operations.sh hold 1750000 150000 "get: 1, put: 1"
```

| Workload | Commit | Runs | Failed | p99 | Clean seconds | Worst second's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 140,000 puts/s over 10 million keys, five minutes with compaction | 66084de | 1 | 0 | 29 ms | 299 of 300 | 52 ms |
| The same at 160,000 puts/s | d89f90c | 1 | 0 | 31 ms | 288 of 300 | 112 ms |
| 150,000 operations/s, half gets, over 256 MiB, 30 s | 5ac1ce9 | 3 | 0 | 12 to 34 ms | 28 to 30 of 30 | 26 to 95 ms |

The target for cold puts, 9 times etcd's puts (132,000/s) with a p99 of 50 ms, is met over the whole run, but not in every second.

### Other operations

`benchmarks/operations.sh ramp KEY_COUNT PEAK_RATE OPERATIONS [VALUE_SIZE]` raises the rate for 20 s. A rate is that of the best
clean second. The rate in parentheses is that of the best second with latencies of up to 1 s, so it exceeds what a group sustains.
Each cell has three runs, with three to six groups at a time.

| Operation | 200,000 keys | Ten times as many | Commit |
| --- | --- | --- | --- |
| Scans of 50 keys a second (`"scan: 1"`; peaks 85000 and 75000) | 27,000 to 36,000 (69,000 to 72,000) | 24,000 to 32,000 (44,000 to 60,000) | 16eb88a |
| Get and conditional put, pairs a second (`"cas: 1"`; peaks 600000 and 220000) | 226,000 to 405,000 | 104,000 to 116,000 | 23f6bdc; 5ac1ce9 |
| From the start of three killed replicas to a read (`restart KEY_COUNT 100000`) | 0.7 to 0.8 s | 0.6 to 0.7 s | 16eb88a; 23f6bdc |

- **Scans** over 200,000 keys, with one group on the machine, are clean up to 48,000 to 53,000/s (6d7ab92, three runs).
  They are below their roofline of about 80,000/s, and their p99 exceeds 50 ms well before the core is full. These keys were written in order.
  After random overwrites a scan reads a block in each of up to 20 sublevels, and costs about three times as much.
  [journal/cold-reads.md](../design/cold-reads.md#scans-through-the-index) has the profile.
- **1 MiB values**, 1,000 keys (`ramp 1000 300 "put: 1" 1048576`, one run on d4131ec): 116 puts/s cleanly, and 200 at most.

#### Expiry

A key is invisible as soon as it expires. Its removal waits for a checkpoint, up to 30 s, and then uses spare CPU time. If keys are
written faster than expired ones are removed, removal takes more of the core, and finally the leader sheds writes.
[journal/expiry.md](../design/expiry.md) has the design.

`benchmarks/operations.sh expiry KEY_COUNT 160000` removes holds beside 50,000 other operations/s, none of which failed (5ac1ce9):

| Holds | Runs | Removed after the last one expired | p99 of the other operations; worst second |
| --- | --- | --- | --- |
| 1 million | 3 | 17 to 32 s | 7 ms; 12 to 40 ms |
| 10 million | 1 | 28 s | 25 ms; 75 ms |

`benchmarks/operations.sh churn 13500000 150000` writes 150,000 holds/s that live for 10 s, for 90 s. In two runs (16eb88a) none failed, the p99 was 50
and 75 ms, and 74 and 71 seconds were clean. At the end 2.5 and 2.9 million holds were stored, 1.5 million of them live.

Disk space returns only with compaction, whose pace rises with the deleted bytes. `churn 56000000 100000` wrote 56 million holds in 560 s
(313a5b2, one run). The store grew for 450 s, and then stayed at 921 to 925 MiB, with a million live holds. None failed; the p99 was 49 ms, and 460 seconds were clean.

### Memory

`operations.sh` reports the highest resident size among the nodes. A new idle node has **26 to 27 MiB** (target 60). A node keeps its
caches when its load ends. The rows after the first are single runs at or far above capacity (5590fd9), on a shared machine with the data in tmpfs.

| Load | Arguments | Peak, MiB, of a budget of 512 | Of the minimum, 256 |
| --- | --- | --- | --- |
| All runs of the two sections above, overload included | | 430 | |
| 1 MiB values | `hold 1000 2000 "get: 1, put: 1, scan: 1, cas: 1" 1048576` | 433 | 209 |
| Only gets of 1 MiB, from 1, 16 and 64 clients (ce4cd88) | `hold 1000 3000 "get: 1" 1048576` | 438 | |
| 40 kB values | `hold 20000 30000 "get: 1, put: 1, scan: 1" 40000` | 422 | 192 |
| 8-byte values | `hold 5000000 600000 "get: 1, put: 3" 8` | 416 | |
| A follower is stopped for 12 s | `pause 2000000 300000 "put: 1"` | 421 | |
| The same with 1 MiB values | `pause 1000 300 "get: 1, put: 3" 1048576` | 426 | |

The log that a leader retains for a follower stays on the disk, but its index takes 20 bytes of memory per entry. For an absent follower the leader
retains at most a million entries. A rebuild may retain 16 million, so one that lasts over about 40 minutes under load can exceed the default budget (extrapolated).

### A sale on six groups

`RUN_FLAGS="--duration 24s" benchmarks/sale.sh scenarios/flash-sale.yaml 6.03` plays a checked run (66084de). The scale is C/100,000.
Every history check passed.

| Scenario | Runs | Failed operations | Result |
| --- | --- | --- | --- |
| `flash-sale.yaml`: ramp to 2 C, 24 s | 3 | 0 of 20.5 million | **every second was clean** in all four streams; the worst had a p99 of 27 to 33 ms |
| The same with `--no-auto-split` | 1 | 6.6 million of 20.5 million | 9 or 10 clean seconds; the generator was late in four |

[scheduler.md](../../docs/internals/scheduler.md) has other shapes of load.

#### Time to relief

`benchmarks/scheduler.sh scenarios/scheduler/step.yaml SCALE 8s` steps the writes on one range from nothing to twice the scale. The target, 1 s
after a step to 2 C, is **missed** by 0.1 to 0.2 s. The split comes after 0.55 to 0.65 s. The last two rows alternated, and give the time to the first clean 100 ms.

| Step, three runs each | Commit | Relief | Failed operations |
| --- | --- | --- | --- |
| 2 C, by the calibration just before each run | af70b29 | 1.1, 1.2 and 1.1 s | none |
| 793,000 puts/s, which is 2 C of `baseline` | af70b29 | 0.8, 0.7 and 0.7 s | none |
| 1.4 million puts/s | af70b29 | over 1.8 s; 1.1 s; 1.4 s | 464,896; 0; 6,435 |
| The same | `baseline` | over 1.8 s; 1.2 s; 1.4 s | 614,687; 25,546; 90,909 |

The host withheld a large share of the CPU time from the first run of the last two rows. Half a second of evidence and the backlog that it
causes set a floor of about 0.7 s. [journal/step.md](step.md) accounts for the rest.

#### Sale capacity

`benchmarks/scheduler.sh benchmarks/sale-capacity.yaml PEAK` ramps writes on one range to the peak in 10 s, and holds it for 60 s. These runs (af70b29) alternated
with runs on a range that was split in advance. **No operation failed** in any of them. One split, after 0.7 to 0.8 s, sufficed.

| Peak, puts/s | Automatic: clean seconds of 70; worst p99 | Split in advance |
| --- | --- | --- |
| 2,010,000 | 69; 114 ms | 70; 23 ms |
| 2,110,000 | | 70; 23 ms |
| 2,310,000 | 69; 78 ms | 69; 104 ms |
| 2,410,000 (4.0 C) | **70**; 38 ms | 68; 109 ms |
| 2,610,000 | 67; 125 ms | |

The targets are 4 C with every second clean, and 90% of the capacity when split in advance. Both are **met by one run, not repeatably**: single slow
seconds occur at every peak, with either kind of split. At 4 C the 18 logs write about 1.2 GB/s, which is near the disk's limit.

Three runs of 19 s with a peak of 2 C (6d7ab92) each had three `faults` entries. They killed the source's leader (twice) or the target's leader (once) during
the first handoff, then the catalog's leader and the hottest group's leader at the peak. The target, no timeout, is met, and every second was clean.

`hollowbrook demo` sizes its sale from one-second trials, up to 800,000 writes/s. In one run at commit 66084de no operation failed,
and 33 of its 35 seconds were clean.

### Handoff

`benchmarks/handoff.sh ARGUMENTS` on six groups, at commit b12421f; 140,000 keys are 20 MiB and 1,800,000 are 256 MiB. Every history
check passed. The host withheld 2 to 19% of the CPU time, and 26% in the last row.

| Variables and arguments | Runs | Result | Target |
| --- | --- | --- | --- |
| `split 140000 450000 "get: 1, put: 1"` | 3 | highest latency 28 to 39 ms | 100 ms: met |
| `move 140000 200000 "put: 1"` | 3 | highest latency 28 to 58 ms | 100 ms: met |
| `AFTER=6`, `step 1800000 1206000 "put: 1"` (2 C; 6d7ab92) | 3 | relief after 1.1, 1.4 and 1.1 s; 0, 8,529 and 0 of 7.2 million operations failed | 2 s: met |
| The same with `"get: 1, put: 1"` | 3 | relief after 2.2 s, not within the run, and after 1.8 s; 45,008, 14,020 and 11,699 operations failed | 2 s: **missed** in two runs |
| `AFTER=5`, `step 1800000 792000 "put: 1"` (1.3 C) | 3 | relief after 0.7 to 0.8 s; no failed operation | 2 s: met |
| `AFTER=6`, `step 1800000 792000 "get: 1, put: 1"` | 3 | relief after 1.6, 1.6 and 2.7 s; 611, 631 and 0 of 4.75 million operations failed | 2 s: met in two runs; **missed** in the run that lost 19% |
| `BEFORE=15 AFTER=134`, `move 1800000 500 "get: 1"` | 1 | the move took 122 s; no failed operation. Other keys' p99 in the median second: 13.2 ms before, 9.5 ms during; in the worst: 19 and 45 ms | under 20% more: no rise in the median, but the host varied it by more than 20% |

With half gets, the limit is the source's two followers: each awaited record costs them a block read, about 4 µs.
[journal/handoff.md](../design/handoff.md) has the roofline, other paces, and the comparison with copying before the fence.

### Failover

Each run signals the leader of one group that carries 290,000 puts/s (0.5 C), and restores it before the next trial. Three runs
share the machine and its disk. With at most 50 trials a run, the p99 is the longest gap. Measured at commit f13b8de:

```sh
benchmarks/failover.sh 290000 kill:50 kill:50 kill:50
benchmarks/failover.sh 290000 pause:18 pause:18 terminate:27
```

| Signal to the leader | Trials | Write gap, p50 | Longest gap of each run | Failed operations | Target |
| --- | --- | --- | --- | --- | --- |
| SIGKILL | 3 runs of 50 | 71 to 82 ms | 129, 176 and 178 ms | 0 of 88 million | 250 ms: met |
| SIGSTOP | 2 runs of 18 | 635 to 637 ms | 697 and 743 ms | 0 of 32 million | 1 s: met |
| SIGTERM | 1 run of 27 | 37 ms | 105 ms | 0 of 16 million | |

A restarted replica replays its log for 1 to 2 s at this rate. If both survivors are replaying, writes wait for the one that has applied
more: gaps reached 833 ms with the clients on the nodes' cores. [journal/failover.md](../design/failover.md) has the traces.

[scheduler.md](../../docs/internals/scheduler.md) covers the cost of sampling and scheduling.

### Not measured

- These figures on separate machines; [scale.md](../../docs/reference/scale.md) has the fleet's.
- 1 MiB values in a set that fits the cache.

## Large data

One group stored **100 million records, 15 GB**: 28 times a node's memory budget and 3.6 times its machine's memory. That was what
the disks held, with room for the log. Figures are measured unless marked; 60 GB and 12 TB are extrapolated.

Except in the sale, each replica had its own AMD EPYC virtual machine with one core, 4 GiB, 24 GiB of free disk and the default `memory-mib` of 512.
The network was tunnelled through that core, with a round trip of 2 ms, and the hosts stole up to 20% of it. Values are 128 random
bytes. Every run passed `--check`, which samples 8,192 keys. Each figure is one run unless a range is given. [performance.md](first-figures.md) defines *clean*.

```sh
export HOLLOWBROOK_ENDPOINTS=c1:7000,c2:7000,c3:7000 DATA_DIRECTORY=/var/tmp/hollowbrook
D=benchmarks/data-size/data-size.sh
$D start catalog 7000                    # on c1, c2 and c3
$D start node 7201                       # on three storage hosts
bin/hollowbrook init && bin/hollowbrook group add --count 1 && $D load
$D play get uniform 10 4000 6000 9000    # also put or mixed; zipf or hot
$D restart 7201; $D rebuild 7201         # on a storage host, during a play
```

### Throughput and memory

| Workload | Highest clean rate tried | Above it |
| --- | --- | --- |
| Load in key order | | 113,000 puts/s, 15 minutes |
| Uniform gets, 10 s | 4,000/s | 6,000/s at p99 205 ms; 7,400/s served of 9,000 |
| Zipf (0.99) gets, 8 s from a cold cache | none | 8,000/s at p99 92 ms; 6,900/s served of 12,000 |
| Uniform puts, 25 s | 20,000/s | 60,000/s at p99 54 ms, none failed |
| Zipf (0.99) puts, 10 s | 40,000/s | 76,700/s served of 80,000 |

- A get from the disk costs about 0.1 ms of CPU time here, mostly in the kernel. The same kind of machine took 113,000 puts/s.
- The runs are short and follow a load in key order, which leaves the tables fully compacted. Long runs of uniform puts will be slower.
- **Peak resident memory was 439 MiB** of the 512, through the load, these runs and a rebuild.
- **A restart after SIGKILL took 0.3 to 0.6 s** until ready (six idle restarts, three of them the whole group at once).

### Rebuild

A leader sends a snapshot at up to 64 MiB/s, and less while it is busy, but tries to stay at twice the rate of its log.
It keeps the log for the follower meanwhile:

| Follower | Log that the leader keeps |
| --- | --- |
| Being rebuilt | four times the data, at least 4 GiB; up to 16 million entries |
| Lagging | half of the data or a million entries; at least 1 GiB |
| Silent for 30 s | half of the data or a million entries |
| Any, with under 2 GiB of disk free | 1 GiB, or nothing for a silent one |

| Run | Result |
| --- | --- |
| 15 GB under 70,000 puts/s, on an earlier commit that did not slow down for clients | finished in 505 s with 4.6 GB of log; 9% of the puts failed |
| First 40 s of a rebuild under 60,000 puts/s | 25 MB/s; none failed, worst second 50 ms |
| The leader restarts during a rebuild | ready after 0.5 s; the copy starts again |

`benchmarks/data-size/catch-up.sh RECORDS RATE SECONDS` rebuilds a follower under Zipf gets and puts. These ran on the 32-core
machine of [performance.md](first-figures.md), with one core a node. Nothing failed, and every second was clean. The load ended
3 and 11 s before the last rebuild of each row did.

| Arguments | Data | Until ready | The group's p99; its worst second |
| --- | --- | --- | --- |
| `1700000 100000 38` | 260 MB | 7.1 to 7.9 s (three rebuilds) | 9.0 ms; 23 ms. Without a rebuild, most seconds had 3 to 8 ms |
| `17000000 50000 155` | 2.6 GB | 76.5 and 76.8 s | 8.5 ms; 25 ms |

### A sale

These runs, at commit 6d1e444, used the 32-core machine of [performance.md](first-figures.md) while other programs shared its cores and
its disk. Group 1 had a core for each node and **30 million records, 4.4 GB a replica**: eight times a node's memory budget. Three more groups
started empty, with two cores each. The machine's memory could hold all the data, so the tables were dropped from the page cache every few seconds.

Puts on 60,000 of the records ramp to 500,000/s in 10 s and stay for 30 s, beside 5,000 Zipf gets and puts a second on all records.
Each run after the first had another `start` in `sale.yaml`.

```sh
export RECORD_COUNT=30000000 HOLLOWBROOK_ENDPOINTS=127.0.0.1:7000
bin/hollowbrook cluster start --dir /var/tmp/large --groups 1 --spares 9 --cpus 0-11
$D load && bin/hollowbrook group add --count 3 && $D sale 2.5
```

The target, every second clean, is **missed**. One split relieved each sale, after which no group reported over 50% utilization.
The generator's cores were shared too, so **the first three runs show mainly its delays**.

| Run | Split, into the ramp | Failed, of 17.5 million | Clean seconds of the sale's 40 | Worst second's p99 | Seconds with a late generator |
| --- | --- | --- | --- | --- | --- |
| 1 | 5.9 s | 0 | 12 | 150 ms | 20 |
| 2 | 6.0 s | 53,926, in three seconds with a late generator | 9 | 1 s | 29 |
| 3 | 6.4 s | 0 | 25 | 291 ms | 11 |
| 4 | 6.3 s | 0 | 36 | 492 ms, at the split | 1 |

[journal/data-size.md](first-figures.md) has the runs on fewer cores, on an overloaded machine and on the virtual machines.

### Limits

- A route cannot be cut while it moves. A sale on a route in a paced move ends the pacing, but may overload the target until the move ends.
- A change of leader restarts the copy.
- A replica that still has old data needs as much free disk again, or each copy fails. Empty its directory instead.
- Each retained log entry takes about 20 bytes of memory ([performance.md](first-figures.md)), and a start reads the whole log.

### Extrapolated

| | 60 GB, one group | 12 TB, 200 groups |
| --- | --- | --- |
| Rebuild under load, at 25 to 35 MB/s | 29 to 40 minutes | the same for each group |
| Disk of a replica | 150 GB: the data, as much again for a copy, and half for the log | 90 TB |
| Routes, at the 230 MB measured | 260 | 52,000 |
| Uniform gets/s on these one-core machines | about 3,000, as fewer hit the page cache | about 600,000 |

Memory follows `memory-mib`, not the data. Bloom filters and indexes take about 1.5% of the data and share an eighth of the budget,
so give a 60 GB replica 4 GiB or more.
