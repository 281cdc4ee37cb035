# Earlier sales spend the route budget on margins, and the next one gets too few groups

- **Found by** a model tester of the system's limits, with `simulate` and on 200 groups.
- **Trigger.** Several large sales open within about two minutes.
- **Symptom.** The last one gets too few groups, and is slow for seconds (simulated). On 200 real groups, 69% of one such sale failed.
- **Cause.** The budget is 248 routes and 1.5 a second. A ramp takes about 100, most of them for ten seconds of its trend. A saturated group gets what
  is left, divided by all overloaded groups.
- **Fix.** The budget limits margins only. The targets that a saturated group needs for its load, its backlog and two seconds of its trend may overdraw it
  by four times its size (`countRequiredTargets`). The cuts around the heat no longer displace those targets: an allowance of five routes gave one target, and
  one of four gave four.
- **Test.** `TestEarlierSalesLeaveRoutesForTheNextSales`. The storm's tests keep their limits on routes. In `TestEverySettingIsNeeded`, the budget's two settings
  have new scenarios, because an empty budget no longer harms a step.
- **Cost.** At most 1,240 routes at once on 200 groups instead of 248. While the budget is overdrawn, a ramp is cut in several steps, and the pieces of a sale merge in a lull of 2.4 s.

## Options

Simulated on 200 groups: ten sales of 10 C that rise in 300 ms, open 3 s apart and go on.

| Option | Failed writes | Added routes |
| --- | --- | --- |
| Before | 14.9 million, in the last three sales | 294 |
| An overdraft of twice the budget, for the load without its backlog | 3.8 million, nearly all in the last sale | 782 |
| **Four times the budget, with the backlog** | 0 | 1,077 |

Without the backlog, a step that was cut on a partial window got four targets, and was not clean for 700 ms. A larger reserve was rejected by reasoning:
five such sales need more than the whole budget.
