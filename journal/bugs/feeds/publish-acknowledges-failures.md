# `PUBLISH` acknowledged messages that had failed

Under `scenarios/chaos.yaml` with partitions, two subscribers on different gateways both missed the same 11 acknowledged messages. No `PUBLISH` had failed, although all nodes had been killed.

**Cause.** Its reply ignored the operation's error, and always wrote the number of local subscribers. The only test with a fault had a timeout that outlasted the election.

**Fix.** It replies through `newReply`, like the other writes.

**Test.** `TestPublishToAnUnreachableClusterFails`.
