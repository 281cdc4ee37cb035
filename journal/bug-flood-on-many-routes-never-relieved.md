# A group with 30 hot routes was never relieved

- **Found by** a model that tested sales, in the simulator. Real groups with nearly empty routes did not show it.
- **Symptom.** Thirty routes at 40% of the capacity each, on one of 200 groups, failed 87% of their operations. The log said `no_gain`.
- **Cause.** Each route had under 5% of the load, so it was minor and could not be cut. With the margin for the backlog it fitted on
  no target whole.
- **Fix.** The load counts for that limit only up to four times the capacity, so a route with 20% of the capacity is never minor. The load cannot
  be left out: when the estimated capacity collapses, every background route would move at once.
- **Test.** `TestFloodOnManyRoutesOfOneGroupIsRelieved`. The case above now fails nothing (simulated).
- **Remaining.** Smaller routes still move in batches. Forty to sixty routes of 10 to 19% each took 1.5 to 2.6 s, and failed up to 280,000
  operations (simulated). With full routes, the limit of 32 handoffs for each source holds back the rest, and logs `handoff_limit`.
  `TestFloodOnSixtySmallRoutesFailsNoOperation` expects that failure (`many-small-hot-routes-relieved-late`). No fix was tried: a larger first
  batch would give up the bound on what handoffs cost an overloaded source.
