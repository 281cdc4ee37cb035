# A storm on 200 groups

## Problem

With 300 ranges hot at once on 100 of 200 groups, operations failed for 7 s, and 305 routes were added (measured, one run;
[fan-in.md](../design/fan-in.md)). The simulator relieved the same load in 0.2 s without a failure. The run's decision log and the profile of the
catalog's leader show three differences. A fourth is the fixed cost of a handoff ([move-cost.md](move-cost.md)).

| Finding (measured) | Cause | Change |
| --- | --- | --- |
| The first rounds came 0.4 to 0.7 s apart. Counting pins took 74% of the rounds' time | The benchmark pins its 50,000 routes, and each overloaded group recounted them. A round pauses for a multiple of its own duration | Count once, and keep only the counts |
| A tenth of the groups stayed at 27% while others were over 100%. In another phase, overloaded groups that had given routes away became the preferred targets | Each pin counted as 50% of load, so one pin less outweighed any load | Divide the count by the mean of all groups |
| 9,178 skips for the route budget | A cut around the heat adds up to five routes, so the budget of 248 served half of the groups | With under five routes for each group, one cut: the moved piece reaches the route's end |

Simulated, with one route at 130% on each of 100 groups: without the last change the scheduler added 250 routes and was not clean after 3 s. It now adds
100 routes, and every 100 ms is clean. Its price is that cold keys beside the heat move too, as they do in a whole move.

The simulator's set-up has no pins, which is why it showed neither of the first two.
