# A group with 30 hot routes was never relieved

- **Found by** a model that tested sales, in the simulator. Real groups with nearly empty routes did not show it.
- **Symptom.** Thirty routes at 40% of the capacity each, on one of 200 groups, failed 87% of their operations. The log said `no_gain`.
- **Cause.** Each route had under 5% of the load, so it was minor and could not be cut. With the margin for the backlog it fitted on
  no target whole.
- **Fix.** The load counts for that limit only up to four times the capacity, so a route with 20% of the capacity is never minor. The load cannot
  be left out: when the estimated capacity collapses, every background route would move at once.
- **Test.** `TestFloodOnManyRoutesOfOneGroupIsRelieved`. The case above now fails nothing (simulated).
- **Smaller routes** were [relieved late](many-small-hot-routes-relieved-late.md).
