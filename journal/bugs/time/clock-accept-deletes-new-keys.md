# After a step back of the cluster time, a write with a future expiry deleted its key

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** After `clock accept` had stepped back by an hour, `SET PXAT` and `PEXPIREAT` with a time ten minutes ahead were acknowledged, and
the keys were absent. An import and a restore dropped such keys too.

**Cause.** The log time never decreases, so it stays at the former time. An absolute expiry between the two times counted as past.

**Fix.** Each entry has the cluster time of its proposal. From cluster version 5, an expiry after that time is stored as at least the log time
plus its lead, or plus a minute. The minute covers the other groups, whose log times have stopped up to an idle interval apart. A load of tables
falls back to puts meanwhile, and a restored idempotency record moves to the current bucket.

| Option | Why not |
| --- | --- |
| Refuse the write | No restore could finish until the former time |
| Let the log time creep on | Keys that were written before the step would expire early |
| Store one millisecond after the log time | A move to a group whose log time is later would expire the key |

**Cost.** Such a key lives until a minute after the former time, and reports that expiry.

**The same mistake in gateways.** They know the time from the groups' responses. So a script's `PEXPIREAT` still deleted its key, and
`IDEMPOTENT` with the right time was refused as too old. The catalog's leader now puts the cluster time into its answer to a gateway's heartbeat.
The gateway uses it only if the groups' time is ahead of it. Its own wall clock would have been simpler, but must decide no expiry. A gateway
that has had no such answer since the step, for up to a heartbeat or while it reaches no leader, still uses the groups' time.

**`gateway-misses-step-back`.** A model tester of the store showed that on real processes, with a gateway that was paused during the step and then
reached no catalog node: a script's `PEXPIREAT` deleted its key. From cluster version 5 a gateway's requests ask for the lead of the log time, and
each response has it. A script loads its keys before it evaluates an expiry, so it now uses only that lead. `IDEMPOTENT` still uses the catalog's time while
the last response had no lead, because an idle gateway has no recent one. `TestGatewayThatMissesAStepBackDeletesNoKey` fails without the fix.

| Option | Why not |
| --- | --- |
| Leave the deletion to the store | The script's later commands would still find no key |
| Fail such scripts while the catalog's answer is old | They would fail in every outage of the catalog |
| Infer the step from a group's time that stands still | It shows only after a tolerance, and not the size of the step |
| Send the lead to each peer of protocol version 5 | Detours and aggregators forward responses unchanged, also to earlier releases |

It costs a bit in a request, and bytes in a response only while there is a lead. An upgraded gateway uses no aggregator of an earlier release.

**Tests.** `TestExpiryAfterTheClusterTimeDeletesNoKey`, `TestRestoreKeepsRecordsThatExpireAfterTheClusterTime`,
`TestExpiryAfterTheCatalogsTimeHasNotPassed` and `TestAgeOfAFirstAttemptFollowsAStepBack`.
