# A connection that mixes PUBLISH with other commands runs one for each round trip

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** A pipeline or a multiplexed connection alternates `PUBLISH` with other commands.
- **Symptom.** Each pair takes a round trip, and the connection's later commands wait. Publish on another connection, after the write's reply.
- **Cause.** `runPublish` calls `finishBatches` whenever an earlier command is unfinished, which blocks the connection.
- **Status.** Open. A possible fix: submit the other commands of a batch first, and all its messages once those have finished.
- **Test.** `TestPipelinedWritesAndMessagesTakeFewRoundTrips`, marked as expected to fail.
