# A colocation of orders delayed the spread of their seats

- **Found by** a model that compared commits 7002cc0 and 0f65ad04 on six groups.
- **Symptom.** In a step of contended holds of adjacent seats, some with an order on another group, the worst second's p99 was 499 to 679 ms instead of 63 to 83.
- **Cause.** The scheduler first moved the orders to the seats' overloaded group, and split that only 430 ms later, after the colocation's hold. A colocation could leave its group
  overloaded if most of the load was transactions, as if no cut could spread those. That is true only of transactions that share a hot key.
- **Fix.** If the other groups have the capacity for the load, only transactions with a contended key count as indivisible.
- **Wrong guesses.** Lock conflicts, and intents that wait 500 ms for a Resolve: there were under ten lock waits a second. The scheduler's simulator does not show the bug.
- **Test.** `TestNoColocationOfOrdersDelaysTheSpreadOfTheirSeats`. Its slowest hold takes 14 ms instead of 169 (simulated).

The p99 of the step's first second in ms, with 30% orders and blocks of 2 to 6 seats, in three runs on real processes. The capacity is artificial, so these figures only compare the builds.
The last column was measured on a contended host, where the later seconds had 24 to 260 ms. Three more runs there gave 105 to 203 and 118 to 156.

| Holds a second, seats, capacity | 7002cc0 | Before | After |
| --- | --- | --- | --- |
| 4,000, 20,000, 10,000 | 214; 110; 145 | 315; 291; 342 | 157; 159; 50 |
| 8,000, 2,000, 20,000 | 67; 42; 18 | 283; 285; 334 | 94; 211; 141 |
