# The on-sale day on 200 groups after the fixes of its collapse

The [previous tables](fleet-on-sale-day.md) led to fixes of the checkouts' gates, the first cut, the route budget and the leaders' handovers, which were tested on one machine and in the simulator.
An earlier set of patches had helped on 16 groups and not at all on 200. So these questions need separate machines:

1. **200 groups:** what still fails at full size, and where does its time go?
2. **About 24 groups:** does each change against that help on real round trips, slow cores and cold data?
3. **200 groups:** what do the changes gain together?
