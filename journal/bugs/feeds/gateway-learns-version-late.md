# A gateway omitted merged writes for up to 10 s after the step to cluster version 5

A model tester of feeds found it: one second after the step, 100 pipelined `MSET`s had 4 of 200 events.

**Cause.** A gateway [marks merged writes](merged-writes-have-no-events.md) only once it knows that version, and only its lookups reported it, every 10 s.

**First fix.** The reply to each heartbeat has the version, so a gateway knows it within 0.5 s. That left the half second, and the time in which a gateway reaches groups
but no catalog node, as `late-gateway-omits-merged-writes`.

**Second fix.** At cluster version 4 a gateway merges writes only under a lease of 5 s, which each heartbeat to the catalog's leader renews. So does a reply from a node of the previous build, which prevents the step.
A catalog with a feed stops the renewals once all nodes are ready, and raises the version 5 s later. Without a lease, a gateway commits each write of a key by itself, as it does before it knows any version.

**Other options.** None of these was built.

- No merging below version 5 costs a round trip for each write of a hot key, during the whole upgrade.
- The version in a group's response comes too late for the first commit after the step, which was the tester's.
- Gateways could always mark their steps, and leaders below version 5 remove the marks. An old node cannot decode them, and a sender that uses another gateway or a detour does not know the leader's build.

**Cost.** With a feed, the step comes 5 s later. Gateways merge no writes from the end of their leases until they learn the version, for about a second (from the timers), and at version 4 also from 5 s into an outage of the catalog.

**Limits.** The groups learn the version after the catalog, so [their leaders need a rule too](leader-learns-version-late.md). A cluster without a feed does not wait, so [its first feed does](first-feed-omits-merged-writes.md).

**Tests.** `TestEachEngineLearnsTheClusterVersionFromAHeartbeat`, `TestGatewayOfClusterVersion4MergesWritesOnlyUnderALease`, `TestClusterWithAFeedRaisesItsVersionOnlyAfterTheLeasesOfGateways`, and
`TestFeedHasEachWriteOfAGatewayThatHasYetToLearnTheVersion`, whose gateway now has no lease.
