# Five tests had become weaker than the bugs that they were written for

Found by a model that audited the history of the tests.

| Test | What was lost | Now |
| --- | --- | --- |
| `TestCheckoutsWithManyCountersAndLargeResultsUnderRandomFaults` | 14 of 16 seeds, and the check that each event occurs | Both are back, and each number of counters must sell. It passes, in about 4 minutes of CPU time |
| The simulator's seed 7151 | Held-back reads | A test with them showed a [bug of the sampler](../scheduler/held-back-reads-count-as-checkouts.md), which is fixed |
| The bursts of seeds 476, 858 and 2421 | Any upper bound on their changes | At most four changes, and one for each group and burst. Seed 2421 has seven, which is the open bug `bursts-cause-repeated-changes`. The first bound of the other two was one split for each burst, which contradicts the relief of two overloaded groups |
| `TestRandomTransactionsAreSpreadIfTheGroupsCanCarryThem` | It allowed 5% of failures, and its control none | It allows none. Other seeds still fail, which is the open bug [`random-transactions-are-spread-late`](../scheduler/random-transactions-are-spread-late.md) |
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

## A third review

A model that wrote none of these tests compared them with release 0.3.0. Every restored check passed at once, so none had hidden a bug.

| Test | What was lost | Now |
| --- | --- | --- |
| `TestDashboardOfARealCluster` | That each of four short overloads is listed. It repeats them until four are | `TestLoadSamplesShowEveryShortOverload` plays the same load in simulated time, up to the catalog's samples. `TestEachShortOverloadOfOneGroupIsListed` goes on from samples |
| `TestSaleIsSpreadOnlyWithTheScheduler` | The check of the history across the split | It plays checked sales on new keys until one has had a split and redirects |
| `TestOverloadedGroup` | That the group is not idle. The test of 90% had a fake group | `TestOverloadedGroupServesItsCapacityToCallersThatDepartEarly` has the former load and bound, and real nodes in simulated time |
| `TestPreviousReleaseSharesHotKeysWithThisOne` | A script that starves after 200 sales | `TestScriptsOnTwoCountersDoNotStarveBesideTransactions` has no such wait, and a timeout of 1.5 s instead of 30 s (simulated) |
| `TestUsersHoldAfterRestartsWithoutTheCatalog`, `TestGroupServesWithoutTheCatalogAfterItsForcedRecovery` | The power loss of all members together, after which only their disks have the users and members | It, with waived confirmations, and the restarts in turn |
| `TestFailedLookupOfAnOrderHasAnUnknownOutcome` | A repeat that only a sale refuses, which must not be reported as sold out | A second order has two refused sales on separate groups |
| `TestChangedRouteDoesNotSlowTheSearchOfOthers` | A fixed bound: it followed the product's constant | It has its own number. `TestIndexThatLacksMostRoutesIsRebuiltAfterFewSearches` has the former threshold, where that still applies |
| `TestWriteThatWaitsForStalledReceiversDelaysNoOtherOperation` | As an expected failure it accepted any error, and then skipped the check that the delete waits | Only timeouts count, the delete must wait in every round, and a put before it is the control |

These needed nothing:

- `machine_test.go` accepts `attachment.ErrDamaged` only from a machine whose file the test has damaged. That test requires the recovery.
- `TestReadSweepLeavesRoutesForTheNextSale` replaced no assertion, and has a control.
- `skipAfterHostTimeout` is gone. The [tolerance of expiry times](differential-expiry-tolerance.md) is that of each pipeline.

### What stays weaker

| Test | What is not checked | Why |
| --- | --- | --- |
| `TestResendsAgainstValkey`, `TestFaultyGroup` | Real libraries at their default timeouts | Their timers are real, so a stall of the host would fail them. The gateway's side runs on a manual clock, and go-redis's defaults are compared with the gateway's constants. Those of redis-py 8 are not, because the suite has 7.4 |
| `TestPreviousReleaseSharesHotKeysWithThisOne` | Starvation in a real gateway, of 0.2.0 or of this build | [That of 0.2.0 does starve](old-gateway-starves-a-script.md). The simulation has this build's combiner, but no Redis connection |
| `TestOverloadedGroup`, `TestDashboardOfARealCluster` | The restored properties on real processes, from end to end | They are rates in real time |
| The restarts without the catalog, also in `clock_restart_test.go` and `node_test.go` | That a restarted majority serves without an operator's waiver | That behavior [lost writes](../replication/restarted-quorum-waits-only-a-second.md), and the promise is withdrawn |
| `TestGatewayWithUsersOfALaggingGroupAppliesNoWriteOfARemovedUser` | That the lagging group has its users from its disk: it is paused, not restarted | It would wait for the catalog. Only the simulated power loss checks the stored users |
| `TestChangedRouteDoesNotSlowTheSearchOfOthers` | A new index within 1,000 searches of one changed route. It takes 4,000, and took 126 | The product [does that by design](../../design/large-route-tables.md) |
| `TestLateLargeReplyOfEachGoRedis9WaitsForTheRateOfItsLink` | The abort for a go-redis 9 that does not name itself | Its fix broke other clients and was undone. It is an expected failure of `late-reply-causes-resend` |
