# Earlier sales spend the route budget on margins, and the next one gets too few groups

- **Found by** a model tester of the system's limits, with `simulate` and on 200 groups.
- **Trigger.** Several large sales open within about two minutes.
- **Symptom.** The last one gets too few groups, and is slow for seconds (simulated). On 200 real groups, 69% of one such sale failed.
- **Cause.** The budget is 248 routes and 1.5 a second. A ramp takes about 100, most of them for ten seconds of its trend. A saturated group gets what
  is left, divided by all overloaded groups.
- **Fix.** A margin takes only a part of the budget, and a saturated group gets the targets that it requires from the rest (`countAllowedRoutes`). The cuts around
  the heat no longer displace those targets: an allowance of five routes gave one target, and one of four gave four. The first fix let required cuts overdraw the budget, which
  [broke its promise](overdraft-doubles-routes.md).
- **Test.** `TestEarlierSalesLeaveRoutesForTheNextSales`. In `TestEverySettingIsNeeded`, the budget's two settings have new scenarios, because a few routes now suffice for a step.
- **Cost.** A ramp that needs over 48 routes is cut in several steps.

## Options

Simulated on 200 groups: ten sales of 10 C that rise in 300 ms, open 3 s apart and go on.

| Option | Failed writes | Added routes |
| --- | --- | --- |
| Before | 14.9 million, in the last three sales | 294 |
| An overdraft of twice the budget, for the load without its backlog | 3.8 million, nearly all in the last sale | 782 |
| An overdraft of four times the budget, with the backlog | 0 | 1,077 |
| **No overdraft, and smaller margins** | 0 | 290 |

Without the backlog, a step that was cut on a partial window got four targets, and was not clean for 700 ms.
**Wrong guess:** that five such sales need more than the whole budget. Each needs about 28 routes.
