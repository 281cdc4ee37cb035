# `FEED.READ` never passes the writes of an outage with an undecided transaction

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** A transaction in a feed stays undecided during an outage, while the feed takes millions of writes.
- **Symptom.** After 16 million writes, 15 of 15 calls timed out on a healthy cluster.
- **Cause.** Each chunk stores the watermark of its time, which the intent holds back, so a reader must reach the outage's end before it delivers
  anything. `readBatch` starts a new stream for each call.
- **Status.** Open. A possible fix: keep a stream across the calls of a connection, or let the replica send late finishes with the chunks of their
  stamps.
- **Test.** `TestFeedReadsPassTheBacklogOfAnUndecidedTransaction`, marked as expected to fail. Its source is a mock, so a fix in the replica needs
  another test.
