# A rising storm overdraws the route budget and more than doubles the routes

- **Found by** a model tester of the scheduler's fixes, with `simulate`. No release has this bug.
- **Trigger.** Many ranges become hot together, over some hundred milliseconds or seconds.
- **Symptom.** 300 hot ranges on 200 groups took 600 routes to 1,551, where the budget permits 860. The extra routes prevented no failure there.
- **Cause.** [An earlier fix](route-budget-starves-next-sale.md) let required cuts overdraw the budget by four times its size. They were sized for half of the capacity and for a
  trend, and every group of a storm took them.
- **Fix.** No cut exceeds the budget. Required targets are those that keep the load below the watermark. A margin takes at most 48 routes or a sixth of those left, and at
  most half of them. The pieces of a sale that still rises are cut again without a margin.
- **Tests.** `TestRisingStormStaysWithinTheRouteBudget` added 279 routes to 120, and may add 94. `TestEarlierSalesLeaveRoutesForTheNextSales` checks the budget too.
- **Cost.** Load that needs more routes than the budget waits for them, as it did before the overdraft. [A large moving hot spot](moving-hot-spot-waits-for-import.md) is such a load.

## Figures

Simulated on 200 groups, one seed. Each cell has the added routes and the failed writes.

| Load | Before the overdraft | With it | Now |
| --- | --- | --- | --- |
| 300 of 600 ranges rise to 0.5 C in 400 ms | 252; 0 | 951; 0 | 252; 0 |
| 60 of 200 ranges rise to 2.2 C in 400 ms | 255; 2.8 million | 782; 0 | 248; 0 |
| Ten sales of 10 C rise in 300 ms, 3 s apart | 294; 14.9 million | 1,077; 0 | 290; 0 |

## Options

- With smaller margins alone, each of the ten sales took 76 routes, and 18 to 44 million writes failed. Their second cuts took the arrival of a piece for a steep trend.
- One spare target for each second cut failed 2.2 million. So the ten sales are at the budget's limit, and the last is not clean for 1.7 s.
- A margin of at most 24 routes cut a steep ramp on 60 groups 23 times instead of once.
- If each overloaded group counts its whole trend as required, the first ones spend the budget, and 29 million writes of the 60 ranges fail.
