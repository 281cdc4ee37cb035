# A read sweep spends the route budget of the next sale (open)

- **Found by** a model developer of the scheduler, in the decision log of a run on 100 groups.
- **Trigger.** A client reads the keys of many groups in key order, faster than one group serves them, for a second. A large sale opens within the next minute.
- **Symptom.** The sweep spent 118 of the budget's 148 routes, and the sale's first cut had 18 targets instead of 45 (measured, one run). In the test, a step to 20 times a group's
  capacity is not clean for over a second, and for under 500 ms without the sweep (simulated).
- **Cause.** Each group that the sweep reaches sees a step that saturates it, and is relieved with a margin. A saturated group may take the last routes (`budget.go`). The budget
  refills by 1.5 routes a second, and unused pieces merge only while fewer than 28 routes remain (`reclaim.go`), so it stays near that level.
- **Test.** `TestReadSweepLeavesRoutesForTheNextSale`, which is expected to fail. It also plays the sale alone.
- **Workaround.** `prepare` the sale's span, or limit the reader's rate to less than a group's capacity.

## Attempts

| Option | Result |
| --- | --- |
| A [wide cut](../../design/uneven-machines.md) may take 48 routes beyond the last third of the budget | Committed. It does not help once less than that third remains |
| No wide cut of a route whose neighbor was relieved in the second before its step | Committed; see below. The usual margins still spend the budget |
| Merge unused pieces earlier | The pieces of a wide cut can be quiet during their sale too. Not built |

## Wide cuts made it worse

A model tester of the scheduler's changes found that the sweep got a wide cut on one group after another: 32 pieces each instead of 8. The table has four sweeps of 9 to 30 times a
group's capacity with three seeds each, on 100 groups whose leaders see all of their load (simulated).

| Build | Runs in which the sale is not clean for over 200 ms | Mean added routes | Mean changes |
| --- | --- | --- | --- |
| Before wide cuts (0ef2edf9) | 0 | 122 | 56 |
| With them | 4 | 146 | 157 |
| No wide cut for a second after a neighbor's relief | 0 | 132 | 76 |
| **Only if that relief precedes the step** | 0 | 140 | 109 |

The last form keeps the wide cut for a sale on two adjacent routes whose leaders report at different times. Its cost is that a sale which reaches the second route later, but within a
second, gets the usual margin there. `TestLoadThatMovesOnToTheNextRouteIsNotCutWidelyAgain` fails without it. It has not run on a large real cluster.
