# Four tests asserted the scheduler's decisions after seconds of real time

Found by a model that repeated the tests of real processes under stalls.

| Test of the package `workload` | Failed runs |
| --- | --- |
| `TestOverloadOfCheckoutsWithTwoCountersMovesNothing` | 2 of 4 with disk stalls under 4 s: a route moved |
| `TestSectionsAreSpreadWithTheirStocks` | 1 of 4 with such stalls: none moved |
| `TestSaleFailsWithoutTheSchedulerAndIsSpreadWithIt` | 1 of 3 with freezes on one core: none of six seconds was without failures |
| `TestNeighborsOfCheckoutsMoveInstead` | Once in CI, and in none of 45 repetitions. It has the same setup as the first two |

**Cause.** The scheduler acts on measured load, capacity and health. A stall changes all three, so the tests' input was the host's. The moves under disk stalls
were not traced. With the clusters in memory and freezes of up to 2 s, all four passed one further run, so the cause of the fourth is inferred.

**Fix.** The four tests, with their names, files, rates, capacities and assertions, are now in `faulttest`. That runs the production nodes, scheduler and
coordinators in simulated time. The simulator was the other option, but it only models the nodes. The sale must now have no failure after its first second,
instead of one second without any.

On real processes, `TestOverloadsOfCheckoutsPassTheCheck` checks the histories of the three files. `TestSaleIsSpreadOnlyWithTheScheduler` offers the sale until a split,
a finished move and a second without failures have occurred, and then checks a history.

**Cost.** About 40 s of CPU time in the full suite.
