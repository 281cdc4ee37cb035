# A stall after a relief returned the sale to one group for a minute

- **Found by** a model that [audited the stated limits](../../design/limits-and-bugs-of-availability.md), in the simulator.
- **Trigger.** All groups of a sale stall for 2 s, as on a shared disk, within 5 s of the relief's last handoff.
- **Symptom.** The scheduler undid the relief. A sale of three times a group's capacity then failed every operation to the end of the run, 14 s after the stall (simulated).
- **Cause.** A trial blamed its changes for any fall of the goodput, and an undo bars their spans for a minute. After the stall the one group served more than all had during it, which seems to confirm the undo.
- **Fix.** A trial notes when its groups have served more than they could without the changes: their former goodput, plus the capacity that the sources had left. It undoes nothing after that, and logs `undo_declined`.
- **Failed attempt.** Comparing the result of the undo with the trial's best goodput, instead of its last. The bar stayed, probably because that comparison waits for the undo's import on the overloaded group.
- **Test.** `TestStallOfAllGroupsKeepsAReliefThatHasGained`, which fails without the fix. On real processes, all nodes were stopped for 0.4 s at a time during 3 s, from 1 to 5 s after a relief: 3 of 6 sales failed to the end before, and none of 10 now.
- **Cost.** A change that first gains that much and then harms is not undone. Each trial is measured in every round, also during its import.

## A stall directly after the relief

A stall that begins before the gain is measured looks like a harmful change, and only another relief can tell the cases apart. The bar delayed that by a minute.

- **Fix.** If the groups have served on average under 15% of their former total, the first undo of a span sets no bar.
- **Failed attempt.** A bound of a tenth on their sum covered groups at 1% of their speed, but not at 3 to 10%.
- **Result.** Stalls of 3 s began every 0.1 s in the first 2 s of two sales. Before, 5 of 42 runs failed to the end, and with the bound on the sum none. The present bound also passes 18 runs at 3 to 20% of the speed (all simulated).
- **Tests.** `TestSaleRecoversFromAStallDirectlyAfterItsRelief`, `TestChangeThatLooksLikeAStallIsRepeatedAtOnceOnlyOnce`.
- **Cost.** A change that really does that much harm is made twice before the bar. That includes nearly any harmful cut of one group into seven or more. A second such stall of the same span within five minutes still counts as harm.

## Open: `second-stall-bars-relief`

A model tester stalled all groups after each of a sale's first two reliefs, until it was undone. The second undo sets the bar, so one group still had 1.5 times its capacity 20 s later; after one stall it is relieved (simulated).
By their goodput alone, two such stalls equal a harmful change. Groups outside the trial could show that the stall is general, which was not built. `TestSaleIsRelievedAfterStallsHaveUndoneTwoReliefs` is expected to fail.

## Open: `slowdown-undoes-new-relief`

A model tester stopped all nodes for 0.4 s at a time during 3 s, from 0 to 0.7 s after a relief, on real processes with an artificial capacity limit. 8 of 21 sales still failed to the end.
Between the stops the three groups worked off their backlogs, and served 53 to 90% of their former goodput. That is low enough for an undo, and too high for the bound of a stall, so the undo set the bar.
Omitting the bar after every first undo would cover it, but would make every harmful change twice, and was not tried. `TestSaleRecoversFromASlowdownDirectlyAfterItsRelief` is expected to fail.
