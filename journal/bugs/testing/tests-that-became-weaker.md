# Five tests had become weaker than the bugs that they were written for

Found by a model that audited the history of the tests.

| Test | What was lost | Now |
| --- | --- | --- |
| `TestCheckoutsWithManyCountersAndLargeResultsUnderRandomFaults` | 14 of 16 seeds, and the check that each event occurs | Both are back, and each number of counters must sell. It passes, in about 4 minutes of CPU time |
| The simulator's seed 7151 | Held-back reads | A test with them showed a [bug of the sampler](../scheduler/held-back-reads-count-as-checkouts.md), which is fixed |
| The bursts of seeds 476, 858 and 2421 | Any upper bound on their changes | At most four changes, and one for each group and burst. Seed 2421 has seven, which is the open bug `bursts-cause-repeated-changes`. The first bound of the other two was one split for each burst, which contradicts the relief of two overloaded groups |
| `TestRandomTransactionsAreSpreadIfTheGroupsCanCarryThem` | It allowed 5% of failures, and its control none | It keeps that bound, and requires none as the open bug `random-transactions-are-spread-late`. The split comes 0.52 s after the step, and 3.9% fail. No fix was tried |
| The dashboard's verdict among 250 equal routes | That load | `TestOverloadOfManyEqualRoutesHasASkipAndVerdicts`. The first test was wrong: only the heaviest route, and those with 5% of the load, get a skip. The new one requires that skip, and the verdict that names the 5% |

## A second review

When a restarted majority [began to need the catalog](../replication/restarted-quorum-waits-only-a-second.md), five tests got milder faults. They now also run with their former ones, and waive
that confirmation as the survey of a forced recovery does. All passed at once, so the milder faults had hidden no bug.

| Test | What was lost | Now |
| --- | --- | --- |
| `TestRebootedGroupWithWrongClocksWaitsForTheCatalog` | That a group with right clocks elects a leader. The other assertion then held under any clocks | Both assertions are back |
| The two tests of a restart `WithoutTheCatalogsTime` | The kill of the catalog | It, and the dropped clock exchanges |
| `TestForcedGroupNeedsTheCatalogOnlyOnce` | The restart of all members together | It, and then restarts in turn |
| `TestForcedSourceReleasesNoMoveThatTheCatalogHasCancelled` | The kill of the target | It, and the pause |
| `TestEventsShowTheStepBackOfARebootUnderSlowClocks` | The plain reboot, which no longer steps back | `TestEventsShowNoStepBackOfARebootWithAllGroups` requires that |
| `TestLoadAppliesOnceAndSurvivesACrash` | The lists of two of the three loaded keys | All three, and a complete list before the load |
| The resubscriptions to a mirror | A narrower prefix of the removed feed. On another gateway, any timeout passed | Both get the snapshot of the new feed |
