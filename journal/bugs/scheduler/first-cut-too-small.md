# A sale that rises within 500 ms is cut for a sixth of its load

- **Found by** a model tester of the system's limits, with `simulate` and on 200 groups.
- **Trigger.** A sale rises to many times its group's capacity within 200 to 500 ms.
- **Symptom.** The first cut takes 5 to 7 groups instead of 43, and the sale is slow for over a second (simulated). On 200 real groups, 1.7% of its
  first 12 s failed.
- **Cause.** 25 ms of excess trigger the relief, but a slope needs 300 ms of history, so the demand is the mean of the rising edge. The overloaded
  pieces then get `handoff_in_progress` for a second.
- **Fix.** A relief records each piece's planned load. A group that keeps falling behind for 150 ms with 1.5 times that load, and at least half of
  its capacity, is relieved again at once (`correction.go`). The trend of such a group counts for half a second instead of ten.
- **Tests.** `TestSaleThatRisesWithin500MsIsRelievedLikeAStep`, `TestPieceThatExceedsItsPlanIsCutAgainAtOnce`. `TestPieceOfAReliefIsNotCutWhileItsTargetDrains`
  had required the wait for a lasting load of 1.5 C, which is this bug. It now sends a backlog, and a further test slows the target.
- **Cost.** Such a sale takes 10 to 20 changes. Its keys can be in two handoffs at once.

## Options

Simulated on 200 groups, for a sale of 17 C. Each cell has the time that is not clean, the highest p99 and the added routes.

| Option | Rise of 200 ms | Rise of 500 ms |
| --- | --- | --- |
| Before | 1,400 ms; 532 ms; 68 | 1,200 ms; 553 ms; 61 |
| A second cut, sized like any other | 400 ms; 144 ms; 384 | 300 ms; 106 ms; 210 |
| **A second cut, with half a second of its trend** | 300 ms; 95 ms; 131 | 300 ms; 90 ms; 83 |

- The arrival of a piece fits a steep line, so ten seconds of that trend spread a sale of 3 C over 245 routes.
- Extrapolating the first rise was clean in the simulator, but spread a sale of 15,000 checkouts/s over 62 real groups, and its one real run was worse.
- The first form cut an append point a third time, because 150 ms do not show its drift. Load that has only shifted between the pieces now waits 300 ms.
- With a short route budget, merges took the catalog's commits and delayed the second cut by 250 ms. They now come twice a second.
- **Wrong guess:** that the same wait caused [`random-transactions-are-spread-late`](random-transactions-are-spread-late.md). Only its first seed passes now.
- The second cuts [have since lost their margin](overdraft-doubles-routes.md), so the two rises add 48 and 59 routes.
- On real processes, 16 groups with an artificial capacity of 1,000 do not show the bug. A rise to 9 C in 500 ms failed no write before or after the fix, and was not clean for
  800, 600 and 1,000 ms against 200, 600 and 1,100 (measured, alternating). The fix has not run on 200 real groups.
