# bursts-cause-repeated-changes

- **Found by** a model that reviewed the two tests that 78f67f5 had loosened.
- **Symptom.** In 1,500 simulated series of bursts, six moved a route back to its former group. In others a group gave load away and received
  some 10 ms later. In 20, one burst caused changes in several rounds.
- **Causes.** A moved route's load is reserved on its target for 1.5 s. If its next burst was lower, the rest of the reservation looked like other load,
  so a hot key that was alone on its group moved beside other routes, and later back. And a relief removes the rise from its source's
  history, so that group no longer seemed to share the burst.
- **Fix.** A route's own reservation moves with it. During an overload's first 600 ms, a group that needed relief within 600 ms is no target.
- **Result.** None of those series has a reversal. One change suffices in 1,452 instead of 1,408, with no more slow intervals.
- **Tests.** `TestBurstsMoveNoRouteBack`. `TestRandomBurstsCauseFewChangesAndNoReversal` has the same assertion for every seed.
- **Cost.** A relieved group's room is unused for up to 600 ms.

## The remaining series

In 13 series one burst still causes changes in several rounds: it overloads two groups, or outgrows its first relief.

In 1,500 further series, reversals of a route fell from eight to one. In that one, seed 2026, a burst above the whole cluster's capacity returns a piece 4 s after its move.
Seed 2421 has six changes. Both are as before the fix, and are the only ones of 3,000 that fail `TestRandomBurstsCauseFewChangesAndNoReversal`.

- In seed 2026 the first move is the wrong one. After a burst, the source's next window lasts 500 ms and those of its targets 100 ms. So the scheduler
  compares the source's load of 250 ms ago with their present load.
- In seed 2421 three bursts cause one round each, with one, two and three routes. The last levels groups at 129% and 76%, which a sale with the same
  beginning needs at once.

| Attempt | Result (simulated) |
| --- | --- |
| A group that has received load within 600 ms is no target either | Four series remain. But of two groups under one step, the second is relieved after 620 ms (`TestStepOnTwoGroupsRelievesBothWithin100Ms`), and the storm's test fails. That step begins like a burst, so no policy satisfies both |
| A window that follows one above 50% lasts 100 ms | It corrects seed 2026, and the simulator's tests pass. But on real processes, [a throttled group](sale-slowed-group-relieved-late.md) was relieved after 1.6 to 2.7 s with failed puts, in four runs of four. Six runs without the change passed. Reverted; the cause was not found |
| The source's throughput counts only up to its load | No difference in 1,000 seeds |

**The reversal is fixed** in the scheduler instead of the sampler: a relief needs a window of its source that arrived within 150 ms. Seed 2026 then has one change
(`TestEndOfABurstCausesNoReversal`). In 1,200 other series the changes fell from 1,259 to 1,257, and the slow intervals from 6,043 to 6,041 (simulated). The throttled
group on real processes is still relieved in time (one run).

**Several splits in one burst are a stated limit.** Up to each such change, the burst equals a sale that goes on at that rate. The burst needs no change, and the sale
needs one at once. `TestBurstCausesOnlyTheChangesThatASaleWithItsBeginningNeeds` plays that sale for seeds 476, 858 and 2421, pauses the scheduler before the change, and
requires that the group stays above the watermark. Nine of the 1,200 series have changes in several rounds of one burst.

## The loosened tests

Both earlier assertions contradict the present policy.

| Earlier assertion | Why it is wrong |
| --- | --- |
| No burst causes a change | A step must be relieved within 100 ms, and for that time its windows equal those of a rectangular burst |
| At four times the capacity on three groups, the one with a stalled follower receives nothing | With that rule 527 increments a second succeed, and without it 730 (simulated) |

`TestGroupWithAStalledDiskCarriesWhatTheOthersCannot` has that workload again. If the preference for healthy targets is removed from
`selectTargets`, `TestGroupWithAStalledDiskIsNoTargetBesideOneHealthyGroup` fails. The case with eight groups does not.
