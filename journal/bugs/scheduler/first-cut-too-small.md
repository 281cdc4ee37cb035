# A sale that rises within 500 ms is cut for a sixth of its load

- **Found by** a model tester of the system's limits, with `simulate` and on 200 groups.
- **Trigger.** A sale rises to many times its group's capacity within 200 to 500 ms.
- **Symptom.** The first cut takes 5 to 7 groups instead of 43, and the sale is slow for over a second (simulated). On 200 real groups, 1.7% of its
  first 12 s failed. `prepare` its span.
- **Cause.** 25 ms of excess trigger the relief, but a slope needs 300 ms of history, so the demand is the mean of the rising edge. The overloaded
  pieces then get `handoff_in_progress` for a second.
- **Status.** Open. A possible fix: permit a second cut as soon as a piece's offered load exceeds its plan. Extrapolating the rise was clean in the
  simulator, but spends the route budget faster, and its one real run was worse.
- **Test.** `TestSaleThatRisesWithin300MsIsRelievedLikeAStep`, marked as expected to fail.
