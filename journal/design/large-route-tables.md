# An engine's work for 50,000 routes

## Problem

Four gateways were profiled on 200 groups, with 50,000 routes in each engine and some changing every second. Work that grows with the table or the groups took a sixth of their CPU time, in tasks that stop an engine for many milliseconds.

| Work | Share in the background; in the sale (measured) | Cause | Change |
| --- | --- | --- | --- |
| `checkSilence` | 6.7%; 6.5% | Some group is nearly always silent for 100 ms, and each listing read every route and a map | It scans an array of the routes' groups, and reads only the routes of the silent ones |
| `buildIndex` | Under 4%; 7.7%, and half of the allocations | The searches of a sale's pieces paid for a new index every 6,000 calls. That price was for searches that miss the CPU's cache | While the index covers half of the routes, a new one takes 32 times as many searches, which had cost 0.5% |
| `checkLeader` | 4.2%; 2.5% | Each timer took the lock of every group's shared connection twice | It skips a group that has answered recently and has no old call |

The shares after the changes were not measured at that size. The load generator scanned all its tasks 20 times a second for the oldest one, and their number stays at its peak. It now counts them by period.

## Options

| Option | Result |
| --- | --- |
| A list of routes for each group | Not built. The published spans would need a sort, and the lists a compaction |
| Let a replaced route point to its pieces | Not built. It saves the 0.5%, and needs its own invalidation |
| One table for all engines of a gateway | Not built. A route holds its engine's queue and limits |

The tests are `TestListOfSilentSpansReadsNoRouteOfAnAnsweringGroup`, `TestChangedRouteDoesNotSlowTheSearchOfOthers` and `TestWatermarkPrecedesEveryUnfinishedTask`.
