# review-forced-catalog-erases-healthy-replicas

A model that tested the running programs found it. A force-recovered catalog erased two voters of a healthy group.

**Cause.** Its counters were rolled back, so it reissued and then retired their IDs. Group IDs and route versions were rolled back too.

**Fix.** From cluster version 3 it skips the IDs that it may have lost, adopts its groups' voters, and changes no route until every group has reported no newer version.

**Test.** `TestForcedCatalogKeepsTheReplicasThatItDoesNotKnow`, which fails without the fix. The original reproduction passes.

**Cost.** Later IDs are large, earlier route history is dropped, and route changes stay refused if a group is ahead.
