# The on-sale day on 200 groups after the fixes of its collapse

The [previous tables](fleet-on-sale-day.md) led to fixes of the checkouts' gates, the first cut, the route budget and the leaders' handovers, which were tested on one machine and in the simulator.
An earlier set of patches had helped on 16 groups and not at all on 200. So these questions need separate machines:

1. **200 groups:** what still fails at full size, and where does its time go?
2. **36 groups, and 100 with the full load on each gateway:** does each change against that help on real round trips, slow cores and cold data?
3. **200 groups:** what do the changes gain together?

## Before: commit 4b932b49

All figures are measured, in one run of each phase, in the order of the table. The machines and the load are those of [the manual](../../docs/reference/scale.md#method-and-limits).
An operation fails after 1 s. The shares are from `/proc`, for the core of a storage leader with sale load: **computing** is the server's user time, **calls** its system time,
**sending** the network's tunnel and interrupts, **disk** iowait, and **waiting** is idle. "Finished" is for 50%, 90% and all of the groups or client machines:
for a stream, the start of its first second without a failure and with at most 1.5 times the background's p99.

| Phase | Took | Limit, and how it is counted | Finished, s | p50; p99, ms | Failed | Computing, calls, sending, disk, steal, waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load, 4.6 GB a group | Over 265 s | 93 s: three replicas write each byte twice to one disk of 298 MB/s | 150 groups ended, half of them after 205; the others were stopped | | 0 | 25, 16, 19, 2, 8, 29 | The loader's puts in flight | Slower machines: followers with 13 to 16% steal |
| Background, 2 million/s | 50 ms an operation | 4.2 ms: two round trips and a sync | | 50; 481 | 0.3% | 21, 15, 9, 4, 11, 39 | Requests: 44 of a write's 69 ms are two hops and their lingers | Leaders with over 40% steal; 75 new terms in 25 s |
| Step to 1 million puts/s | 6.2 s until none failed | 0.2 s: the fastest cut, one round trip, and the backlog on 43 targets | 4.1; 4.3; 6.3 | 58; 1,000 | 5.8%; 45% in the first second | 35, 19, 12, 3, 3, 27 | Targets: 4 after 0.09 s, 22 after 0.7 s, and 32 after 2.4 s | Waiting for others: the later cuts |
| 80,000 checkouts/s | No relief | None above the rate of one stock, about 50,000/s | Never | 1,000; 1,000 | 98%, and all from Redis | 38, 17, 9, 2, 15, 17 | Refusals of the stock's group | A slower machine: the stock moved three times, once to a leader with 52% steal |
| The sale: 1.1 million writes/s | No relief | 0.9 s: three links export the event's 450 MB | Never | 741; 1,000 | 47%; all for 5 s, and 6 to 11% at the end | 41, 18, 11, 3, 7, 20 | Records from the one source, whose three cores were 98 to 100% busy. Targets: 9 after 0.26 s, and 46 after 1.6 s | Waiting for others: 41 handoffs stalled and were cancelled |
| Its 5 million hot reads/s | No relief | 0.05 s: 30 ms of evidence and four commits | 13.1; never | 362; 1,000 | 23% | The same | Client machines, which were 93% busy: 61 ms in a gateway's queue, and 55 ms for the return | The same |
| Its 80,000 checkouts/s | No relief | As above | Never | 1,000; 1,000 | 99% | The same | | The stock moved five times |
| 1 million/s of holds, conditional puts, deletes and gets | No relief | 0.9 s | Never | 1,000; 1,000 | 52%; over 80% for 5 s, and 7% at the end | 36, 18, 11, 3, 7, 25 | Records from the source. Targets: 10 after 0.11 s, and 50 after 1.8 s | Waiting for others: 7 handoffs were cancelled |
| 20,000 checkouts/s | 6.6 s for half of the Go clients | 0.2 s | 6.6; 8.9; never | 350; 1,000 | 32%; 96% from Redis | 40, 17, 8, 7, 12, 17 | A move of the stock, after 3.7 s | A slower machine: a leader with 51% steal |

The background failed 0.4 to 0.9% in the other phases, and 8.5% in the sale. No check found a wrong answer, but no stock sold out.
In five phases the only kind of violation was a handoff that was open two minutes later, beside the next phases.

- **The machines were slower than in the earlier runs.** The mean steal was 11% on leaders, 16% on followers and 20% on client machines, against about 5%.
- **The scheduler was busy without a sale.** It moved 95 background routes for overload in 25 s, and 159 GiB in five minutes. The stopped load left 22 GiB to rebalance, which is a part of that.
- **270 followers lost an unresponsive leader,** and only one leader had been paused.
- **200 simultaneous `workload setup` commands all failed** with "no catalog leader answered", and the catalog changed its leader twice. The data was then loaded with a build whose `setup` only writes.

## The changes, on 36 and 100 groups

Each column is one measured run from empty disks, with 1.1 GB a replica, `--memory-mib 768`, and 10,000 background operations/s a group. 36 groups had 12 gateways and 37% of the sale;
100 groups had 16 gateways and half of it. The builds are cumulative, so this is not each change by itself: the linked files have those figures, from one machine or the simulator.

| Failed | 36: 156311d9 | 36: 6d04fd60 | 36: df3090c5 | 100: ac5e878c |
| --- | --- | --- | --- | --- |
| New in this build | [Slow start](../design/slow-start.md), [merged reads](../design/merged-reads.md), a [wide first cut](../design/uneven-machines.md) | [Span fetches](../design/span-fetches.md), [carried forgets](../design/carried-forgets.md), [counters in scripts](../design/script-counters.md), [fewer resolves](../bugs/transactions/resolvers-flood-a-hot-anchor.md) | The stock and the background stay; [failover](../design/leaders-on-stolen-cores.md), [deferred merges](../design/deferred-merges.md) | [Scripts stay at the anchor](checkouts-on-one-core.md) |
| Step of puts | 0 | Not run | Not run | 0.1%, none in the first 4 s |
| 40,000 checkouts/s: Go; Redis | 36%; 58% | 4.4%; 30% | 1.6%; 3.9% | 0.7%; 6.4% |
| 80,000 checkouts/s | Not run | 38%; 90% | 59%; 95% | Not run |
| The mix, in its first three seconds | 51, 18, 10% | 52, 14, 7% | 34, 0.6, 0% | 25, 0, 0% |
| The sale's holds, in their first three seconds | 24, 14, 7% | 58, 36, 37% | 54, 55, 34% | 45, 31, 20% |
| The sale's checkouts: Go; Redis | 12%; 48% | 18%; 50% | 20%; 66% | 15%; 37% |
| The sale's hot reads | 0 | 1% | 0 | 2%, on a starved client machine |

**The sale's holds became worse after the first column, and stayed so.** The later runs played the sale right after checkouts, whose check reads all buyers. On 100 groups that sweep spent 118 of the budget's 148 routes,
and the sale got 18 targets instead of 45. Span fetches of large pieces on few, busy targets are a second cause. The two were not separated.

## After: commit 7aa4a81a

The same phases in the same order on a new cluster, and then a second background and a second sale. **Its machines were worse again:** client machines lost 20 to 33% to steal on average and up to 72%,
leaders 12%, and the least round trip was 3 ms instead of 2. One run on different machines shows large differences only; the [alternating runs](#against-release-030) compare builds.

| Phase | Took | Limit | Finished, s | p50; p99, ms | Failed (before) | Computing, calls, sending, disk, steal, waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load | Over 265 s | 96 s, at 287 MB/s | 113 groups ended, half of them after 217 | | 0; no `setup` failed | 24, 16, 21, 2, 10, 27 | As before | Not isolated |
| Background, first and second | 62 and 70 ms an operation | 6.2 ms | | 62; 1,000 and 70; 516 | 7.8% and 0.3% (0.3%) | 20, 14, 9, 5, 12, 40 | Requests: 57 ms for two hops and their lingers | Slower machines: after 5 s, 27 client machines failed under 0.2%, and the one with 72% steal 96% |
| Step to 1 million puts/s | 4.9 s until none failed | 0.2 s | 1.2; 1.3; 4.9 | 58; 1,000 | 1.6% (5.8%); 13% in the first second | 26, 15, 9, 4, 4, 43 | The cut, onto 79 groups after 0.21 s | A slower machine: a client machine with 66% steal |
| 80,000 checkouts/s | No relief; 18,400/s succeeded (1,300) | As before | Never | 1,000; 1,000 | 71% (98%); 95% from Redis | The stock's leader: 62, 20, 13, 0, 1, 4 | That one core | More work: see below |
| The sale's writes, first and second | No relief | 0.9 s | Never | 177 and 216; 1,000 | 20% and 22% (47%); about 90, 80, 60 and 45% in the first four seconds | 34, 17, 11, 3, 6, 29 | The source's leader, 99% busy, and a second round of cuts: 42 and 44 targets after 0.1 and 0.2 s, and about 70 after 3.3 s | Slower machines: after 5 s, client machines with up to 10% steal failed 0.8 to 2% of their holds, and those with 50% or more 22 to 76% |
| Their hot reads | No relief | 0.05 s | 1.6 and 2.2 for half | 208 and 178; 1,000 | 23% and 14% (23%) | The same | Client machines, 89% busy. The generators never sent 4 to 5% | The same. In the first, half failed for 7 s; not isolated |
| Their checkouts | No relief | As before | Never | 1,000; 1,000 | 81% and 97% (99%); over 99% from Redis | The stock's leaders were 73 to 80% busy | Refusals of the stock's group | Not isolated: it committed 14,600 and 3,500 a second |
| The mix | About 5 s | 0.9 s | Not clean on most | 101; 1,000 | 18% (52%); 76, 70, 43, 9% by second | 29, 15, 12, 4, 3, 37 | Targets: 15 after 0.14 s, and 64 after 1.3 s, 50 s after a sale | Slower client machines |
| 20,000 checkouts/s | No relief | 0.2 s | 6.6; never | 395; 1,000 | 38% (32%); 77% from Redis (96%) | The stock's leader was 78% busy | Refusals of the stock's group | Slower machines: after 5 s, from 0.5% failed on a client machine with 11% steal, to 53% on one with 53% |

**Every check passed,** in all eight phases: sampled keys, complete histories, counters, feeds and the catalog. No stock sold out, because too few checkouts succeeded; one does [on one machine](checkouts-on-one-core.md).
The scheduler moved 48 GB in seven minutes, cancelled no handoff, and left each stock on the group of its first cut. Followers lost a leader 263 times, and two leaders had been paused.

## Against release 0.3.0

The servers and gateways of commit 0f65ad04 and of 41ebf0a1 ran in turn on the same machines, from empty disks: 36 groups and 12 gateways, as above. Both had the load generator and Go client of 41ebf0a1.
The release ran three times and the new build twice; a third run was planned and not made. The mean steal was 6 to 10% on storage machines, and 15 to 22% on client machines, most in the new build's runs.

| Failed, %, measured | 0f65ad04 | 41ebf0a1 |
| --- | --- | --- |
| 40,000 checkouts/s: Go | 13; 35; 41 | 0; 0 |
| Redis | 100; 99.6; 100 | 0; 0.003 |
| The background beside them | 0; 0.03; 0.003 | 0.11; 0 |
| 37% of the sale: writes | 8.9; 7.4; 8.3 | 2.8; 6.6 |
| Hot reads | 37; 46; 41 | 0; 0.5 |
| Go checkouts | 57; 32; 29 | 13; 9 |
| Redis checkouts | 100; 99.7; 99.3 | 49; 61 |
| The background | 1.0; 0.4; 2.0 | 0.01; 0.2 |
| 37% of the mix | 7.1; 3.0; 5.4 | 0.6; 5.3 |

**Checkouts and hot reads gain clearly, the sale's writes a little, and the mix is not shown to gain at this size.** A step of puts failed nothing on either build, in one run each.
Every check of the first four runs passed. In the release's last run, one client machine gave no result for the sale and the mix. So the sale's counters did not add up, and its other violations were not examined.

## What stands in the way

| Target | Result | Measurement |
| --- | --- | --- |
| A step of puts is clean after 0.4 s | Met on 36 and 100 groups; 1.2 s on 200 | On 200 groups the cut came after 0.21 s, and a write took 58 ms before the step. 13% of the first second failed |
| The mix is clean after 0.5 s | At best 1 s on 36 and 100 groups; about 5 s on 200 | The import of a piece takes 0.9 to 1.2 s with a wide cut. The first cut had only 15 targets, probably because the previous sale had spent the route budget |
| The whole sale fails nothing | A fifth of the writes fail | The first cut has 44 targets where about 90 are used in the end, and a lightly loaded piece is not cut again in the first 3 s of its import. Client machines are 89% busy, of which 20 points are steal |
| 50,000 and then 80,000 checkouts/s | 72,000 to 80,000/s on one quiet machine without TLS; 39,000/s on 100 groups; 18,400/s on 200 | At 80,000/s the stock's leader was 96% busy for 21,400 commits/s. It also admitted 4,500 resolves and about 20,000 other operations a second, of which up to 10,000 are its cold background, and refused 10,800 |
| An overload keeps 85% of the peak | At most 65% | On 36 groups, 39,100/s succeeded at 40,000/s, and 25,400 at 80,000/s |
| Redis checkouts fail as rarely as Go's | They fail far more | A pool has connections for 250 ms of the rate. Above that latency its queue grows, and committed scripts count as timeouts |
| Clean 300 ms after a silent leader | A successor served after 164 and 311 ms on 100 and 36 groups | 77% of that second's Go checkouts failed on 100 groups. On 200 it is not separable from the overload |
| No election in ten minutes | 8 to 43 new terms in each phase | Most followed stalls of machines with high steal in the earlier run; this run's were not classified |

Even 20,000 checkouts/s fail by a third on 200 groups, with a leader that is not saturated. That is the largest unexplained gap. Commits that arrive late from starved client machines, and the resolves that they cause, were a guess, which [one machine did not confirm](../bugs/transactions/overloaded-stock-loses-goodput.md).
