# Five tests had become weaker than the bugs that they were written for

Found by a model that audited the history of the tests.

| Test | What was lost | Now |
| --- | --- | --- |
| `TestCheckoutsWithManyCountersAndLargeResultsUnderRandomFaults` | 14 of 16 seeds, and the check that each event occurs | Both are back, and each number of counters must sell. It passes, in about 4 minutes of CPU time |
| The simulator's seed 7151 | Held-back reads | A test with them showed a [bug of the sampler](../scheduler/held-back-reads-count-as-checkouts.md), which is fixed |
| The bursts of seeds 476, 858 and 2421 | Any upper bound on their changes | At most four changes, and one for each group and burst. Seed 2421 has seven, which is the open bug `bursts-cause-repeated-changes`. The first bound of the other two was one split for each burst, which contradicts the relief of two overloaded groups |
| `TestRandomTransactionsAreSpreadIfTheGroupsCanCarryThem` | It allowed 5% of failures, and its control none | It keeps that bound, and requires none as the open bug `random-transactions-are-spread-late`. The split comes 0.52 s after the step, and 3.9% fail. No fix was tried |
| The dashboard's verdict among 250 equal routes | That load | `TestOverloadOfManyEqualRoutesHasASkipAndVerdicts`. The first test was wrong: only the heaviest route, and those with 5% of the load, get a skip. The new one requires that skip, and the verdict that names the 5% |
