# Checkout scripts beside transactions

## Problem

[The on-sale day](on-sale-day.md) failed 87 to 96% of its Redis checkouts, also long after the step. The guess was that three round trips are too many.
A trace of each round in the gateways (busy host) showed instead that most time went to rounds that failed, and that each way out of a failure made it worse:

| Finding | Why it sustained itself |
| --- | --- |
| A round of 30 to 63 scripts lost a race for one seat or buyer, and was repeated whole | The longer a round takes, the more races it loses. The lanes kept at least 8 scripts, and began only after a first commit |
| A seat on the stock's group changed between the load and the run, and the leader declined the round | Its script returned to the gateways. Their rounds lock the stock, which fails the runs and closes the gates of the Go clients |
| A round whose seats were all taken, or that found no stock, was declined too | The same |
| A load that waited 250 ms for a lock marked its script as stalled, which kept it in the gateway | The same |
| A seat expired between the evaluation of a run and its commit | Each later run in flight has the stock's predicted value as its condition, and fails too |
| The pools of Redis clients hold 250 ms of their rate | Above that mean latency, nearly all commands wait for a connection until their timeout |

`mixedSale` in `faulttest` reproduces it: 2,000 scripts and 2,000 transactions a second for 2.5 s, three gateways, 60,000 seats and buyers on three groups, and a timeout of 1 s.

## Changes

Failed scripts of 5,000 at a given round trip between the nodes; simulated, one seed. Each row includes the earlier ones.

| Change | 30 ms | 30 ms, a quarter of the keys | 60 ms | 60 ms, one group |
| --- | --- | --- | --- | --- |
| Before | 3,368 | 5,000 | 5,000 | 789 |
| Lanes begin once eight scripts wait, shrink to one script, and grow by 5% a commit. A failed round is divided | 652 | 3,046 | 3,264 | 1,640 |
| Another branch at the leader is a lost race (`RunDiverged`). A round without writes stays at the leader | 0 | 4 | 1,738 | 1,640 |
| A run treats a record as expired by the leader's clock | 0 | 2 | 1,632 | 0 |
| A run whose prepared records have expired predicts no write | 0 | 1 | 2,713 | 0 |
| A prepare that yields to a lock ends its round, instead of a backoff with outdated conditions | 0 | 1 | 3,118 | 0 |
| A stalled script may run at the leader | 0 | 0 | 27 | 0 |
| A script that reads one key is answered from the load. A rare refusal is a lost race | 0 | 0 | 22 | 0 |
| The next two changes, and a first attempt on one group | 0 | 0 | 7 | 0 |
| A round in the gateway whose key has become contended skips its commit | 0 | 0 | 31 | 0 |

Two rows raise the third column, whose runs the stalled scripts decided. At 30 ms the first lowered the p90 from 288 to 251 ms, and the second the p99 from 460 to 349 ms.
The last row lowered the p99 on one group from 198 to 127 ms at 30 ms.

| Change | By itself, simulated at 20 ms |
| --- | --- |
| A run that has waited 100 ms for a lock no longer waits for the key's other writes. Those are not held while it is locked, so the run never got its turn to yield to the holder, which waited for the run's intents | One seed of six failed 143 of 1,500 in a stall of 750 ms; now none of 16 fails |
| A read that falls back to locks takes the changed key as its anchor | The worst p99 of the transactions in 16 seeds fell from 291 to 214 ms |

## A stock that is being imported

After those changes, two of about seven real runs still failed nearly all scripts, on idle groups. In the one that was traced, the first cut had moved the stock with a third of the seats, whose import
lasted 5 s. The leader took each run's commit for one that the store had returned, and parked it for a fetch, so other writes overtook every run.

| Change | Failed of 1,500, simulated at 20 ms |
| --- | --- |
| Before | 1,445 scripts and 111 transactions |
| A run's commit needs no fetch, because its evaluation has read the records | 4 scripts; the transactions' p99 is 524 ms |
| A write that has waited for a fetch takes turns with the runs too, and needs no second fetch after that | None; 216 ms |

## The scheduler

With checkouts as over half of the sale's load, three real runs in a row spent their first change badly. Two colocated the buyers on the overloaded group, because the first windows
of a step understate it, and held its routes for 2.4 s. All three then moved only the seat maps, and divided the seats 1.9 to 4.1 s after the step.

| Change | By itself |
| --- | --- |
| A colocation holds its routes for 300 ms, unless it ends contention for a lock | Clean from the step on, instead of after 2.5 s (simulated) |
| Beside other load, it waits for 300 ms of evidence. The division goes first from a quarter of other load on, instead of an equal part | The seats were divided 105 and 167 ms after the step (two runs, busy host). The second part changed none of 36 simulated sales, which have no cold keys |

## Tried and rejected

| Idea | Result |
| --- | --- |
| Assume several groups when the lanes begin | It saves a round trip there, but a cold event is on one group. Its rounds then fail an ordinary commit first |
| Mark every shared key as contended | A key that the scripts only read became the anchor by one extra claim, and 70% failed. The first evaluation now selects the written one |
| Colocate only if the other load is under a quarter, even below the watermark | No effect on 36 simulated sales: the estimate was below the watermark at that moment |
| Repeat a failed run with the same prepares | Not built. Without the failures above, too few runs fail |
| Borrow the scripts' other keys as [loans](loans.md), and evaluate only at the leader | Not built. It needs two round trips and cannot diverge, but each loan leaves a record at the anchor, and a commit has at most eight |

## Scripts that stay in the gateway

Failed of 2,500 at 1,000 a second and a round trip of 1 ms, without and with as many transactions (simulated):

| Script | Before | Now | A gateway that never delegates |
| --- | --- | --- | --- |
| A second hot key on another group | 2,363; 2,281 | 0; 1,942 | 0; 2,344 |
| It stores the new count on another group | 0; 0 | 9; 0 | 0; 0 |
| It uses the time | 0; 0 | 0; 0 | |

A chance commit used to end a suspension, so such scripts alternated between both paths. The early lanes then cost the second row 480 to 650 failures, because that path
is at its limit here: three failed rounds preceded each reserved one. A queue with a backlog now keeps its reservation, which raises the transactions' p90 from 125 to 236 ms.
At 5 ms, 44 to 98% of the first two rows fail, about as before. Loans are the likely fix.
