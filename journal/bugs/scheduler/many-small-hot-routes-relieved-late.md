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

## Hundreds of routes

With 200 routes of 4% each, only some move at once, and the others log `handoff_limit`. Removing the limit during a rise did not
fix that: 89 routes moved, and 3,534,000 operations failed instead of 5,745,000.

- **Cause.** The limit was one of three. The first moves also removed the rise from the source's history, which sent the other routes back to batches.
  And a route under 1/32 of the capacity never qualified.
- **Fix.** A flood is noted for 1.2 s, from 1.5 times the capacity on: the source can lose at most the half that stays. Its routes may use 512 handoffs,
  and a target up to 64. Minor routes of a congested group have the higher limit too, because their account already paces them.
- **Wrong guess.** Noting each route's rise at the flood's start missed those that had no sample yet. Now only routes with earlier load are noted, and excluded.
- **Test.** `TestFloodOnHundredsOfFullRoutesIsRelievedWithinASecond`.

| Routes of 160 MiB, and the load of each (simulated, 100 groups) | Failed before | Now |
| --- | --- | --- |
| 100, 2% | 116,000 | 0 |
| 200, 4% | 893,000 | 0 |
| 300, 1% | 618,000 | 0 |
| 300, 4% | 2,490,000 | 0 |
| 300, 4%, 5 ms for each handoff | 2,524,000 | 13,000 |
| 300, 10% | 6,671,000 | 37,000 |

Measured on six real groups with an artificial limit of 10,000, and 300 empty routes of 1% each: none of 149,912 puts failed in five runs, against 86,107 with
release 0.2.0 (one run). Most routes moved within 70 ms, and nearly all others within 700 ms. With a limit of 1,000, where a route has ten operations a second, the
relief took two seconds and 4% failed. Full routes were not run on real processes.

## Open: `large-flood-of-routes-stays-overloaded`

In the last row, about 12,000 of 3 million operations fail in each second to the end of the run, with the skips `handoff_in_progress`, `move_cost` and `no_gain`. Sixty routes with 400 ms for each handoff fail at a similar rate.
The cause is not established. `TestLargeFloodOnHundredsOfRoutesIsRelievedWithinASecond` is expected to fail.
