# Harmless hot keys spend the routes that are reserved for saturated groups

- **Found by** a model tester of splits, on real processes.
- **Trigger.** Dozens of ranges each have one popular key, on groups far below their capacity, and then a sale opens.
- **Symptom.** On 12 groups, the isolations took the whole budget of 60 routes. The sale got `route_budget`, and usually 8 to 13% of its writes timed out.
- **Cause.** `isolateDominantKeys` stops only below two available routes. It ignores the reserve that `countAllowedRoutes` applies to every other cut on a
  group that is not saturated.
- **Status.** Open. A possible fix: apply that reserve there too. With it no write failed, on real processes and in the test.
- **Test.** `TestIsolationsOfHotKeysLeaveRoutesForASale`, marked as expected to fail.
