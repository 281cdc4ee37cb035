# Admission under overload

**Problem.** At five times its capacity a group must keep its goodput, its leader and its memory
bound, and its other routes must keep working. Capacity differs tenfold between machines and
workloads, so no queue length can be configured.

**Options.**

| Limit | Why not, or result |
| --- | --- |
| Fixed queue length | 10,000 puts are 14 ms on a hot set and a second on a small VM. Not built. |
| Shed when the oldest work is older than the target | At 5 C the queue holds five targets of work before the first one is old. Not built. |
| **Work in flight at most service rate times delay** | Chosen. A batch answered `latency` after it joined `backlog` shows a rate of `backlog/latency`. The limit follows that rate times (base latency + 25 ms). |

Reads and writes have a limit each, so a slow disk sheds no reads. Every 20 ms the routes are ranked
by offered load, including what clients report holding back. The coldest ones, up to 80% of the
admitted load, may use a reserve of half the limit. While the store's write-back is behind, only the
coldest 10% of the offered writes are admitted.

**Result** (measured once: three processes, one pinned core each, fsync on, on a machine that other
jobs kept half busy). A group that saturated at 605,000 puts/s got 3,750,000 puts/s on one route for
9 s, and 20,000 puts/s on another.

| | |
| --- | --- |
| Goodput | 654,000 puts/s; worst second 514,000 |
| Attempts shed | 3.5 million, against 25 million operations that clients held back until their timeout |
| Successful puts on the hot route, from the third second | p50 31 to 36 ms, p99 60 to 85 ms |
| The other route | no failure; p99 47 to 86 ms, and 6 ms one second after the load ended |
| Elections, peak resident memory | none, 391 MiB of 512 |

The other route kept working but missed a p99 of 50 ms: it shares the log with the hot route's 25 ms
of admitted work, and checkpoints add to that. A priority entry for protected routes would not help,
because most of the backlog is already in the log. A lower `TargetDelay` would shed earlier in every
short disk stall. So the delay is lowered only when shedding has lasted 100 ms and a protected route
has load: to 8 ms, or to four log syncs if that is longer, so that a slow disk does not starve the
processor. With 900,000 puts/s offered on a busy machine, a client on another route had these p99 in
the ten seconds of overload (measured):

| Delay | Median second | Seconds above 50 ms |
| --- | --- | --- |
| 25 ms, two runs | 56 ms | 6 and 7 |
| 8 ms, two runs | 30 to 34 ms | 2 and 1 |

[first-figures.md](../measurements/first-figures.md#overload) has the figures at 5 C.

**Wrong guesses.**
- The base latency first followed every batch with a small backlog. The onset of an overload passes
  through small backlogs, so at 20,000 puts/s it inflated the base and the delay reached 40 ms
  (simulated). Samples are now weighted by their share of the backlog.
- Clients first sent their backlog oldest first. After 5 C ended, 0.5 C still saw 197 ms after 1.5 s
  (simulated). The server cannot fix that; clients now send the newest first on an overloaded route.
- Unsent responses were first bounded at 8 MiB a connection, by refusing reads. With 256 gets of 1 MB
  in flight the leader reached 585 MiB, because each backlog lives in two growing buffers, and the
  total bound closed healthy connections. Then the bound became 3 MiB (8 MiB since cold-reads.md), reads wait instead of being refused,
  only stalled connections are closed, client buffers are released, and the store and the runtime
  each get 5% less of the budget: 471 MiB (measured, these changes together).

**Large writes.** A refusal is cheap only for a small operation. One core carries about 100 puts of 1 MiB
a second, so the limit admits two or three, and every other one was transferred, shed and transferred
again. Measured with 200 in flight from 8 clients, a timeout of 5 s, one run of 8 s each on a busy machine:

| Design | Attempts shed a second, from the second second on | Failed | Highest latency of a success |
| --- | --- | --- | --- |
| Shed like any other operation (after other load on the same store) | 187 to 237 | 13 of 498 | 4.5 s |
| From 64 KiB, wait on the leader for up to 400 ms; a client delays a retry by 125 ns a byte | 9 to 26 | 20 of 712 | 5.0 s |
| **The same, with half of the queue reserved for retries of connections that have under 1.5 MiB in it** | 10 to 27 | 0 of 706 | 3.2 s |

Without the reserve, a client refills each slot that it frees, so clients with a small window starve.
The queue holds about 20 such values. Far beyond that the transfers still dominate: 1,000 clients with
one each got 24 to 87 puts/s, within 440 MiB. Memory holds because frames above 256 KiB share a budget of
16 MiB in the transport, and the others stay in their sockets.

**A shorter queue at all times.** A load report and a handoff's Release wait behind the admitted work too. In a trial of a step to twice
the capacity, a delay of 10 ms instead of 25 took a report from 16 to 3 ms, and the time from the catalog's commit to Release from 45 to 19 ms
(measured, medians of five runs, together with other changes). The rule above acted only after 100 ms of shedding, which is when relief should
already be under way. Commit `e529e4e` replaced it: the delay is four log syncs, within 10 to 25 ms.

With that, an event that is offered twice what three artificially limited groups carry left the other keys clean in 15 of 15 seconds, at a p99 of
11 ms (`scenarios/sales/oversized.yaml`, one run on reserved cores). An earlier run on shared cores had 7 clean seconds and a p99 of 93 ms, probably
because the one generator thread serves both streams.

On three real groups the same event left the other keys at a p99 of 55 to 75 ms. The disk was the limit, so syncs were slow, the delay
was at its 25 ms, and the long queues kept the disk busy. The delay is now 10 ms once a flood has lasted 200 ms beside protected routes.
Measured with `benchmarks/sales/run.sh oversized 550000 --duration 8s`, two runs each on a quiet host:

| Delay in a flood | Other keys: worst second's p99, ms | Their clean seconds of 8 | The event's successes, millions |
| --- | --- | --- | --- |
| Four syncs | 127 (the machine's first run); 63 | 3; 3 | 5.2; 8.7 |
| **10 ms** | 54; 37 | 7; 8 | 7.4; 7.8 |
| 6 ms | 39; 47 | 8; 8 | 7.0; 6.8 |
| 3 ms | 46; 48 | 8; 8 | 3.9; 5.9 |

In the last three rows the worst second is probably the step's own. Keeping the excess on one group was not built: that group's other keys would wait as long.

**A saturated link.** Gets of 32 KiB on links of 100 Mbit/s had failed by 77% at a reported 3% of capacity. Pricing the returned bytes was not enough:
a read counted as served once its result was queued, and each connection could queue 8 MiB, and about 4 MiB more in the kernel. Now a read that waits
for its socket counts as unserved, and as shed if it expires. It is not shed at once, because one bulk reader fills its socket all the time without any overload.
Four groups, four clients, a ramp to 2.4 times one link, whose limit is reached at 6.2 s; measured on a busy machine:

| Unsent in the kernel; reads wait from | First split | Failed, of 16,000 | Gets/s of a saturated core without a link limit |
| --- | --- | --- | --- |
| Unbounded; 1 MiB | 10.2 s | 1,055 | 40,000; 35,000 |
| 256 KiB (`TCP_NOTSENT_LOWAT`); 1 MiB | 9.7 s | 2,145 | 50,000; 44,000 |
| 256 KiB; 256 KiB | 8.8 s | 94 | 33,000; 25,000 |
| **256 KiB; 512 KiB** | 9.0 to 9.4 s | 103; 349; 328 | 32,000; 44,000, beside 26,000 and 42,000 for the first row |

The first three rows have one limited run each. A threshold below one store result parks reads whenever the writer has not run yet, and each resumed batch
needs a new quorum round. No setting meets "none fails": nothing shows a link's speed before it is full.

**The artificial limit.** `--capacity-limit` is a token bucket of 50 ms in the same controller, with
the same preference for cold routes. It lets a laptop show an overload and never yields a figure.
