# `FEED.READ` never passes the writes of an outage with an undecided transaction

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** A transaction in a feed stays undecided during an outage, while the feed takes millions of writes.
- **Symptom.** After 16 million writes, 15 of 15 calls timed out on a healthy cluster.
- **Cause.** Each chunk stores the watermark of its time, which the intent holds back, so a reader must reach the outage's end before it delivers
  anything. `readBatch` starts a new stream for each call.
- **Fix.** [Checkpoints](quiet-prefix-never-catches-up.md) let several calls share one pass over the outage. That alone is quadratic, because each batch needs
  another pass. So a pass records how far blocks follow the stamps of their events, which gives later streams of the prefix watermarks of their own.
  A stream behind a held watermark therefore keeps 2 to 4 MiB instead of 32 to 64. The Go client's `Watch` gains the same.
- **Result** (measured). After 16 million writes, the first batch arrived after 3 errors. A consumer read all of 3.2 million in 62 calls, without an error.
- **Not chosen.** A replica could correct the watermarks of its chunks. That needs a new stored format, and a committed finish would still be at the outage's end.
- **A wrong guess.** A checkpoint first dropped all events if memory was short. The model then stayed at one cursor for good: the first stamp had one event at each
  end of the backlog. Such a stream now keeps its first stamp.
- **Tests.** `TestFeedReadsPassTheBacklogOfAnUndecidedTransaction`, and the seeded model in `internal/access/watch/checkpoints_test.go`.
