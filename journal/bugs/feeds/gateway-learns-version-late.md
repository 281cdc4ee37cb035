# A gateway omitted merged writes for up to 10 s after the step to cluster version 5

A model tester of feeds found it: one second after the step, 100 pipelined `MSET`s had 4 of 200 events.

**Cause.** A gateway [marks merged writes](merged-writes-have-no-events.md) only once it knows that version, and only its lookups reported it, every 10 s.

**Partial fix.** The reply to each heartbeat has the version, so a gateway knows it within 0.5 s. The groups themselves need up to a second, and until then their leaders merge scripts as in release 0.3.0.
That half second remains, and so does the time in which a gateway reaches groups but no catalog node: the known issue `late-gateway-omits-merged-writes`.

**Options.** None of these was built.

- No merging below version 5 costs a round trip for each write of a hot key, during the whole upgrade.
- The version in a group's response comes too late for the first commit after the step, which was the tester's.
- A group could refuse steps that were built for an earlier version. That is exact, but needs a new field in requests, and a new way to rebuild a commit in the coordinator, the combiner and the connection.

**Cost.** Three bytes in a heartbeat.

**Tests.** `TestEachEngineLearnsTheClusterVersionFromAHeartbeat`. `TestFeedHasEachWriteOfAGatewayThatHasYetToLearnTheVersion` is still expected to fail.
