# The bad runs of a step

## Problem

A sale that opens as a step to 2 C was relieved in 200 ms at the median, but in 1.0 and 1.4 s in two runs of five. A step of puts
had a p99 of up to 137 ms, against a target of 120 ([second-figures.md](second-figures.md)).

All figures are measured on a quiet 32-core virtual machine, with six groups and TLS. A temporary patch logged each stage of the
relief, and a script sampled the processes' CPU time and page faults every 40 ms.

## Where the time goes

| ms after the step, typical | Puts | Sale |
| --- | --- | --- |
| Decision, after two or three windows | 36 to 43 | 29 to 74 |
| Catalog's commit | 2 later | 2 to 5 later |
| Release, behind the source's admitted operations | 5 to 10 later | 20 to 40 later |
| Last Acquire | 49 to 67 | 58 to 114 |

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The load generator | With its default of 8 threads, it was late in two runs of three, and the p99 of 100 ms returned to 44 to 68 ms after the import. With 13 it was never late, and mostly stayed under 20 ms | One thread for each 80,000 calls/s instead of 120,000 operations/s |
| Page faults | The nodes took 200,000 to 470,000 a second while they drained the backlog | Huge pages for the heap: at most 25,000. The highest p99 of puts went from 101, 138 and 107 ms to 98, 79 and 72, with the same resident memory. The sale showed no clear gain |
| The targets' sweep | During the import the targets' highest latency was 40 to 60 ms, and the source's 10 to 20. So the p99 was just under 50 ms, and each crossing counted as a late relief | A slower sweep; see the next table and [handoff.md](../design/handoff.md) |
| A new virtual machine | Its first sale had a p99 of 475 to 688 ms in each of three series, and no later one did | None. Its memory and disk blocks are probably provided at their first use (inferred). Published series begin with a warm-up |

The highest p99 of 100 ms from 300 ms after the sale's step on, in three or four runs each:

| Variant | p99, ms | Import ended after |
| --- | --- | --- |
| Unchanged | 37, 48, 41 | 0.7 to 0.8 s |
| The source keeps a third of its share | 45, 45, 77, 44 | 0.7 to 0.9 s |
| The sweep starts after 100 ms instead of 300 | 66, 55, 53, 60 | 0.6 to 0.8 s |
| A chunk may add 3 ms instead of 10 | 41, 32, 30, 31 | 1.2 to 1.9 s |

**Wrong guess:** that the source, which also exports, was the slowest group and should keep less.

## Ramps

| Finding | Change |
| --- | --- |
| A ramp that overloads its group within 0.4 s was sized for a quarter of the horizon, because its trend was short. On 200 groups its pieces overloaded their targets six seconds later (measured) | Size it for the whole horizon. A ramp to 20 C on 60 groups takes one change instead of 24 (simulated) |
| On 200 groups, a target of a sale slowed to 60% of its load. Without a rise, only the ceiling could trigger, so its relief took 2.5 s and 10,234 operations failed (measured, one run) | Not fixed. Commit 03e03ca also triggers on a backlog that grows for 600 ms without a stall, which took a test's relief from 1.9 s to at most 1.1 s. It is not released, because no real run has tested it |
| Twice the targets where many groups are idle, as a margin for a wrong estimate | No gain, and the worst second of a sale to 1 million puts/s went from 120 to 336 ms (simulated). Dropped |
| A burst rose on the source and on its targets, load moved, and the next burst moved it back | A target's short trend takes room too. Of 1,000 generated series of bursts, two exceed four changes instead of five (seeds 420 and 473); both have bursts above the whole cluster's capacity. Levelling at the current load instead left four |

## Transactions

A cut between the keys of a transaction gives it two phases. Each sampled transaction is reported with its lowest and highest key, and
a cut shifts to the nearest gap. With four random seats of one of six events, even cuts divided 82% of the transactions, and the shifted
cuts divide none (a test with the production sampler). The moved pieces first shift together, because the source can keep its share on
either side. A shift must at least halve the crossings, or transactions on random keys would push every cut outward for nothing.

Clients reported a held-back transaction as one write of its size, which is 40% of a four-seat hold's cost. It now counts as its steps.

## Constants

Eleven constants of the sampler and the scheduler were each set to a neutral or a neighbor's value. Eight failed a test. The other
three stay for reasons that no scenario has: the interval of maintenance leaves the catalog's commits to relief, the size limit of a merge
keeps its result from being split at once, and a lower threshold for short windows would multiply the reports of 200 loaded groups.
So the count is not lower: about 75, against an aim of 45.
