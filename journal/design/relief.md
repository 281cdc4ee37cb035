# A shorter handoff

## Problem

A step to twice a group's capacity cost buyers 1.2 s or more. A trial showed that the scheduler can decide within 100 ms, and that this alone
makes a sale of conditional writes worse: 77,000 failures instead of none. The targets took the whole backlog at once, and then every
operation waited for a fetch behind the sweep. So the import had to become cheaper first. [policy.md](policy.md) covers the trigger.

## What the trial found, and what was built

The trial removed one change at a time from all of them (medians of five runs, four groups, no TLS).

| Trial | Its gain | Built |
| --- | --- | --- |
| A bitmap lets fetched keys pass the hold queue | relief 350 to 240 ms | A Bloom filter of 1 MiB in the data path. It is only a hint: the store returns an operation whose record is missing. It replaces the pull of a key's interval at its second use |
| The release record omits values | Release to Acquire 22 to 7 ms | No results at all; they follow ([sessions.md](sessions.md#moves)) |
| The source's leader answers fetches for 400 ms | relief 290 to 240 ms | No timer. Each export goes to the replica with the lowest expected delay, and a refusal moves it on at once |
| The sweep starts after 500 ms | within the noise | A hot span keeps the cold pace for 300 ms |
| Larger fetches, four in flight | within the noise | Three in flight, and up to eight if they have 1,024 operations each |
| 64 MiB of heap touched at start | relief 330 to 240 ms | Not built: see below |

Three more changes had no trial:

- **A write of an absent key imports nothing.** Its batch in the log says that its records were fetched, so a missing one is absent. New UUID keys and
  new idempotency keys cost one call and no extra commit. A get still needs a tombstone.
- **Shedding.** An operation that needs a fetch passes admission first, and is shed while an older fetch of its route has waited for a third of the hold time.
- **A slow follower.** Exports used to rotate, so a follower that was paused for 200 ms of every 220 delayed half of them. An export that stays unanswered for
  20 ms, and for three times another replica's expected delay, now goes to that one too. In a simulation of that follower, at most 3 of 300 fetches took over 15 ms, and none 40 ms.

Together, without the new trigger (an operator's split 55 ms after a step to 560,000 operations/s of `scenarios/sales/step.yaml`; six groups, TLS, three
alternating runs on an idle machine):

| | Highest p99 of 100 ms | First 100 ms with a p99 under 50 ms | Failed |
| --- | --- | --- | --- |
| Before (7719359) | 1,000; 324; 293 ms | over 2 s; 0.6 s; 0.7 s | 189,000; 0; 0 |
| After, still without the 300 ms at the cold pace | 161; 138; 219 ms | 0.5 s; 0.7 s; 0.6 s | 0 |

In the second row the p99 stayed at 55 to 100 ms until the import ended, which showed that the sweep did not yield by itself: see below. The changes were not measured one by one.

## One rule for the sweep

There were four chunk sizes and six conditions. Now a chunk grows by a quarter while no client waits, and halves when the target sheds, fetches queue, the
store is behind, or the chunk took 10 ms longer than the fastest. The pace is separate: 2 MiB/s, plus 1 KiB for each operation on the span.

**Wrong guess:** that this rule would keep the sweep out of a backlog's way by itself. The backlog waits at the clients, so the target sheds little, and its first
chunks are slow, so the fastest is no baseline. Hence the 300 ms. The import of results had the same fault: the values of failed holds came to about 10 MB/s a
target during the drain. It now waits as long, by when clients have acknowledged most.

A second fault was found by a test: the size grew while the pace kept the real chunks small, so the first unpaced chunk had 1 MiB.

If clients keep waiting for a second beside the smallest chunks, the sweep is not the cause. Only a cut helps, and that needs the end of the import, so chunks
then have the largest size. A single key's idempotency records are exempt, because no cut divides a key.

A ramp of puts to 1.8 C that starts 2 s into a move of its 220 MB (two groups, no second split, data in tmpfs, one run each on a shared machine):

| Permitted added delay; factor after a wait | Import ended after | The target while it imported |
| --- | --- | --- |
| **10 ms; 0.5** | 5.4 s | up to 83 MB/s; never shed; p99 at most 27 ms |
| 30 ms; 0.75 | 7.9 s | shed from 3 s on |
| 200 ms; 1 | 6.1 s | shed from 3 s on; p99 264 to 631 ms |

The guess was that a more aggressive sweep ends sooner. It fills the cache, and the target then spends its core on refusals and on an unpaced write-back.

**On a real disk that ramp still fails.** With six groups on an idle machine the import ended 9 s into the ramp, and 2.6 million operations failed (one run).
Slow syncs keep halving the chunks, and the target's write-back takes only about 45 MB/s. On a shared machine, neither a permitted delay of 25 ms
(463,000 failures against 497,000 and 565,000) nor chunks of 256 or 512 KiB while the span's load rises (261,000 to 760,000 against 70,000) helped, so both were
dropped. The cure is to cut a span while it moves: see [superseded-handoffs.md](superseded-handoffs.md).

## A slower sweep

A hot span was imported unpaced only because it could not be cut meanwhile. Once it could, the sweep had no reason to compete with the sale. Six groups, TLS, three runs of each in turn;
the first row's first run was the first load on a new machine.

| Pace of a relief's sweep | Sale at 900,000/s: relief, ms | Its highest p99 of 100 ms from 0.4 s on, ms | Cold step at 200,000/s: p99 of its second to fourth second, ms |
| --- | --- | --- | --- |
| Unpaced, or 1 KiB an operation | 1,000; 100; 200 | 524; 44; 47 | 47 to 113 |
| 256 bytes an operation | 200; 200; 100 | 54; 46; 40 | not run |
| **64 bytes an operation** | 200; 300; 200 | 42; 41; 32 | 24 to 34, once 143 |

The sale's relapses were the sweep's: it held the p99 just below 50 ms, and each crossing counts as a second without relief. The price is a longer import: about 20 s for the cold step (derived).
An overload that lasts for a second still gets 1 KiB, because the end of the import makes the source a target again.

## A counter with idempotency keys

Each of its writes needs a fetch until all the old records are imported, because a retry may come from any client. Looking those keys up in the cache, sorting them and
growing their batches took a fifth of the target's core. Now the source sorts them, and the target looks one up only if it has ever imported one; fetches take
7% of its core. A move at 180,000 decrements/s, after 20 s of them, took 28 s and failed nothing, but 14 seconds had a p99 of 52 to 164 ms. At 232,000/s the same
shared machine failed before the move too. One run each, with the data in tmpfs.

## The log's files

With the trigger, Release and Acquire took 15 to 25 ms, but the targets drained the backlog of a step to 1,160,000 puts/s slowly. The trial suggested page faults. Six groups, three
runs each on a host that withheld 5 to 15% of the CPU time; the figures are the p99 in ms of the step's first and third 100 ms:

| Variant | First | Third |
| --- | --- | --- |
| Unchanged | 180, 165, 188 | 95, 153, 204 |
| Data in tmpfs | 109, 95, 103 | 11, 15, 9 |
| A ballast of 64 MiB | 348, 158, 134 | 537, 88, 56 |
| The ballast, and 64 MiB of heap touched at start | 326, 146, 124 | 590, 78, 21 |
| Three log segments written in advance | 116, 175, 133 | 36, 49, 26 |
| Both | 245, 152, 120 | 153, 36, 21 |

So the disk was the limit: a quiet log has no file to recycle, and all 18 logs appended to new ones at once. A log that is in use but quiet now fills two spare segments, and
moves into a third. In two further pairs of runs the first 100 ms went from 200 and 164 ms to 145 and 148, and the third from 208 and 59 to 34 and 26. (In a third pair the CPUs
waited for the host nearly as long as they ran, and both failed.) The price is 48 MiB of disk a node. The heap's variants varied too much to show a gain, and would triple an idle node's memory.

## Results

Measured at f0e1ad0 with the scheduler's trigger: six groups, one core a node, TLS, defaults, six runs of each on a new cluster and a quiet host. No operation failed, and every history
check passed. Holding each rate for 2 s gave C = 577,000 puts/s, and 522,000 operations/s of the sale's mix; the sale ran at 450,000 to allow for that short hold.

```sh
hollowbrook workload run scenarios/scheduler/step.yaml --groups 6 --cpus 0-17 --rate-scale 580000 --duration 7s --check
hollowbrook workload run scenarios/sales/step.yaml --groups 6 --cpus 0-17 --rate-scale 450000 --duration 8s --check
```

The runs used the separate commands `cluster start`, `workload setup` and `workload run`, with the generator on the other 14 cores.

| Milliseconds after the step | Puts, 1,160,000/s | Sale, 900,000/s |
| --- | --- | --- |
| Decision | 62, 52, 63, 60, 69, 37 | 98, 50, 25, 54, 49, 58 |
| Last Acquire | 74, 72, 81, 94, 83, 50 | 156, 85, 50, 144, 95, 111 |
| First 100 ms with a p99 of at most 50 ms | 200, 200, 200, 200, 200, 100 | 900, 200, 200, 400, 200, 300 |
| Time to relief, as the result reports it | 100, 400, 100, 100, 100, 100 | none, 1,700, 100, none, 200, 300 |
| Highest p99 of 100 ms | 127, 131, 139, 123, 135, 78 | 553, 141, 111, 276, 148, 197 |
| Import ended | 212 to 369 | 717 to 1,479 |

The targets were 150 ms and a p99 of 120 ms for puts, and for the sale 250 ms at the median, 500 ms at worst and a p99 of 200 ms. Puts **miss** the p99 by up to 19 ms. The sale's backlog
drains in time at the median, but the target is **missed**: in four runs a later second had a p99 of 51 to 125 ms, each time one in which the generator was late too. Its cause was not traced.
The sale's first run was the first load on a new machine, which was the worst run in most series here (inferred: memory and disk blocks that the host had not yet provided). The sale's
Release waits 10 to 50 ms in the source's log, behind the admitted operations.

At bcfa7b9, one run each, with the first command's flags:

| Scenario, scale and duration | Failed | Seconds with a p99 over 50 ms |
| --- | --- | --- |
| `capacity.yaml`, 1,500,000, 16 s | 0 | 1, at the split (65 ms). The full 70 s, and a split by hand, were not run |
| `cold-ramp.yaml`, 580,000, 16 s | 0 | 6 (53 to 87 ms) |
| `large-gets.yaml`, 580,000, 15 s | 0 | none |
| `uuid-ramp.yaml`, 580,000, 20 s, on an earlier commit and a busy host | 0 | 1 (97 ms). An earlier run on a busy host failed 36,000 |
