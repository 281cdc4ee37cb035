# A connection that mixes PUBLISH with other commands runs one for each round trip

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** A pipeline or a multiplexed connection alternates `PUBLISH` with other commands.
- **Symptom.** Each pair takes a round trip, and the connection's later commands wait. Publish on another connection, after the write's reply.
- **Cause.** `runPublish` calls `finishBatches` whenever an earlier command is unfinished, which blocks the connection.
- **Fix, for plain commands.** A batch holds its messages back, and submits together those that follow only finished operations. So a later command on a group that is
  down delays no message. A channel has another chain than the key with its name. 3,000 pairs took 0.15 s instead of 4.9 to 8.6 s (measured).
- **Status.** Open for a `PUBLISH` that follows a transaction, a script, or a command that has stalled. Each of those ends the batch, and the messages of one channel would
  need one chain across batches. That was not tried.
- **Tests.** Those in `internal/access/gateway/held_messages_test.go`. `TestPipelinedTransactionsAndMessagesTakeFewRoundTrips` is marked as expected to fail.
