# ops-placement-repair-tries-one-member

A model that tested the operator's tools found it. Two replicas shared a host, and the catalog replaced neither although a spare fitted one.

**Cause.** It tried only the later of the two in the group's order.

**Fix.** Of the replicas that break a rule together, it selects one for which a spare fits.

**Test.** `TestPlacementIsRepairedByReplacingEitherReplicaOfAHost`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
