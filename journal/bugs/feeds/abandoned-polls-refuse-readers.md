# The long polls of ended `FEED.READ`s could make a replica refuse all readers

- **Found by** a model tester of feeds, who saw 100 polling connections hold about 1,600 requests. The refusal is from reading.
- **Cause.** Each call left a long poll for 500 ms, and a replica with 4,096 requests refused any other, also those of pub/sub.
- **Fix.** A stream sends no long poll in the first 100 ms of its `CatchUp`, and a gateway closes it with its batch. At the limit, a replica refuses only
  a request that would wait.
- **Tests.** `TestStreamThatEndsWithItsCatchUpLeavesNoLongPoll`, `TestReplicaAtItsLimitRefusesOnlyRequestsThatWouldWait`.
