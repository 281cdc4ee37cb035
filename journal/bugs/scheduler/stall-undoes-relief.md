# A stall after a relief returned the sale to one group for a minute

- **Found by** a model that [audited the stated limits](../../design/limits-and-bugs-of-availability.md), in the simulator.
- **Trigger.** All groups of a sale stall for 2 s, as on a shared disk, within 5 s of the relief's last handoff.
- **Symptom.** The scheduler undid the relief. A sale of three times a group's capacity then failed every operation to the end of the run, 14 s after the stall (simulated).
- **Cause.** A trial blamed its changes for any fall of the goodput, and an undo bars their spans for a minute. After the stall the one group served more than all had during it, which seems to confirm the undo.
- **Fix.** A trial notes when its groups have served more than they could without the changes: their former goodput, plus the capacity that the sources had left. It undoes nothing after that, and logs `undo_declined`.
- **Failed attempt.** Comparing the result of the undo with the trial's best goodput, instead of its last. The bar stayed, probably because that comparison waits for the undo's import on the overloaded group.
- **Test.** `TestStallOfAllGroupsKeepsAReliefThatHasGained`, which fails without the fix. On real processes, all nodes were stopped for 0.4 s at a time during 3 s, from 1 to 5 s after a relief: 3 of 6 sales failed to the end before, and none of 10 now.
- **Cost.** A change that first gains that much and then harms is not undone. Each trial is measured in every round, also during its import.

## Open: `stall-undoes-new-relief`

A stall that begins before the gain is measured looks like a harmful change. Of 28 runs with stalls of 3 s, two still failed to the end: their stalls began 0.1 and 0.3 s after the step, and their
imports were short. An estimate that is several times too high would hide the gain too. Only another relief can tell the cases apart, and the bar delays it by a minute.
`TestSaleRecoversFromAStallDirectlyAfterItsRelief` is expected to fail.
