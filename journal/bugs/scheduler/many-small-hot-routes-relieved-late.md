# many-small-hot-routes-relieved-late

- **Found by** the model that fixed [the flood on 30 routes](flood-on-many-routes-never-relieved.md), in the simulator.
- **Symptom.** Sixty routes of one group stepped to 15% of its capacity each. They moved in four batches over 1.9 s, and operations timed out.
- **Cause.** Minor routes move in batches, because a handoff may cost its source more than it gains. But the source can lose at most its
  capacity. At nine times that load, the batches protected a ninth of the operations and failed the others.
- **Fix.** A route needs no batch if the load above the capacity, and the rise of 32 such routes (the source's limit of handoffs), both reach the capacity.
- **Rejected.** The route's load in place of its rise mostly ended the relief 400 ms sooner. But once a congestion has lowered the estimate, background routes would
  qualify, which is the loop of [move-cost.md](../../measurements/move-cost.md). The nominal capacity is no guard, because it falls too.
- **Test.** `TestFloodOnSixtySmallRoutesFailsNoOperation`.
- **Cost.** The source runs 32 handoffs before it has measured one, as it does for larger routes.

| Routes, and the load of each | Fixed cost of a handoff | Failed before (simulated) | Now |
| --- | --- | --- | --- |
| 60, 15% | 0 | 415,000 | 0 |
| 100, 4% | 0 | 254,000 | 0 |
| 60, 15% | 10 ms | 448,000 | 0 |
| 60, 15% | 100 ms | 1,564,000 | 1,359,000 |
| 60, 15% | 400 ms | 5,043,000 | 4,200,000 |
| 60, 15%, of 160 MiB each | 0 | 3,411,000 | 3,279,000 |

## Large routes

- **Cause.** In the last row, 32 copies were still running after ten seconds, and the other routes logged `handoff_limit`.
- **Fix.** A route that needs no batch may move until its source has 128 handoffs, which one cut could already start.
- **Result (simulated, 40 groups, 60 routes of 15%).** Failures fell from 3,287,000 to none; with a fixed cost of 400 ms for each handoff, from 4,200,000 to 301,000.
  It was not run on real processes.
- **Test.** `TestFloodOnSixtyFullRoutesFailsNoOperation`.
- **Cost.** A flooded source can have four times as many exports and release records at once.

**Remaining.** With 200 routes of 4% each, only some move at once, and the others log `handoff_limit`. Removing the limit during a rise did not
fix that: 89 routes moved, and 3,534,000 operations failed instead of 5,745,000. `TestFloodOnHundredsOfFullRoutesFailsNoOperation` expects this failure.
