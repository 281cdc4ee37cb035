# The on-sale day on 200 groups after the fixes of its collapse

The [previous tables](fleet-on-sale-day.md) led to fixes of the checkouts' gates, the first cut, the route budget and the leaders' handovers, which were tested on one machine and in the simulator.
An earlier set of patches had helped on 16 groups and not at all on 200. So these questions need separate machines:

1. **200 groups:** what still fails at full size, and where does its time go?
2. **36 groups, and 100 with the full load on each gateway:** does each change against that help on real round trips, slow cores and cold data?
3. **200 groups:** what do the changes gain together?

## Before: commit 4b932b49

All figures are measured, in one run of each phase, in the order of the table. The machines and the load are those of [the manual](../../docs/reference/scale.md#method-and-limits).
An operation fails after 1 s. The shares are from `/proc`, for the core of a storage leader with sale load: **computing** is the server's user time, **calls** its system time,
**sending** the network's tunnel and interrupts, **disk** iowait, and **waiting** is idle. "Finished" is for 50%, 90% and all of the groups or client machines.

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
