# many-small-hot-routes-relieved-late

- **Found by** the model that fixed [the flood on 30 routes](bug-flood-on-many-routes-never-relieved.md), in the simulator.
- **Symptom.** Sixty routes of one group stepped to 15% of its capacity each. They moved in four batches over 1.9 s, and operations timed out.
- **Cause.** Minor routes move in batches, because a handoff may cost its source more than it gains. But the source can lose at most its
  capacity. At nine times that load, the batches protected a ninth of the operations and failed the others.
- **Fix.** A route needs no batch if the load above the capacity, and the rise of 32 such routes (the source's limit of handoffs), both reach the capacity.
- **Rejected.** The route's load in place of its rise mostly ended the relief 400 ms sooner. But once a congestion has lowered the estimate, background routes would
  qualify, which is the loop of [move-cost.md](move-cost.md). The nominal capacity is no guard, because it falls too.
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

**Remaining.** In the last row, 32 copies are still running after ten seconds, and the other routes log `handoff_limit`. Not tried: that limit
bounds the source's exports. `TestFloodOnSixtyFullRoutesFailsNoOperation` expects this failure.
