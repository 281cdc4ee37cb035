# Earlier sales spend the route budget on margins, and the next one gets too few groups

- **Found by** a model tester of the system's limits, with `simulate` and on 200 groups.
- **Trigger.** Several large sales open within about two minutes.
- **Symptom.** The last one gets too few groups, and is slow for seconds (simulated). On 200 real groups, 69% of one such sale failed. `prepare` its
  span.
- **Cause.** The budget is 248 routes and 1.5 a second. A ramp takes about 100, most of them for ten seconds of its trend. A saturated group gets what
  is left, divided by all overloaded groups.
- **Status.** Open. A possible fix: let a source at twice its nominal capacity borrow the routes that its present load needs; with that, the simulated
  sale was clean after 100 ms.
- **Test.** `TestEarlierSalesLeaveRoutesForTheNextSale`, marked as expected to fail.
