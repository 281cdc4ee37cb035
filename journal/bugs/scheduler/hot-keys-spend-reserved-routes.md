# Harmless hot keys spend the routes that are reserved for saturated groups

- **Found by** a model tester of splits, on real processes.
- **Trigger.** Dozens of ranges each have one popular key, on groups far below their capacity, and then a sale opens.
- **Symptom.** On 12 groups, the isolations took the whole budget of 60 routes. The sale got `route_budget`, and usually 8 to 13% of its writes timed out.
- **Cause.** `isolateDominantKeys` stops only below two available routes. It ignores the reserve that `countAllowedRoutes` applies to every other cut on a
  group that is not saturated.
- **Fix.** Isolations, other cuts and the reclaiming of routes all use `countUnreservedRoutes`.
- **Test.** `TestIsolationsOfHotKeysLeaveRoutesForASale`. It also counts the routes before the sale.
- **Cost.** 12 fewer harmless keys are isolated at once; the others follow at 0.75 a second.
