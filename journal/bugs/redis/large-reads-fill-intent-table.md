# Large reads on several gateways could refuse the transactions of writers

- **Found by** a model that reviewed the fix for [large reads](history-large-mget-not-atomic.md), which caused it.
- **Symptom.** In a test of the store, a writer's prepare got `overloaded` beside the locks of eight large reads.
- **Cause.** Each gateway limited such locks to 2.5 MiB, but those of the write role shared a group's 16 MiB with all transactions.
- **Fix.** They use the room of [bulk transactions](redis-large-del-not-atomic.md), from cluster version 3.
- **Test.** `TestLocksOfLargeReadsRefuseNoWriter`.
- **Cost.** A large `DEL` shares that room, and waits for it.
