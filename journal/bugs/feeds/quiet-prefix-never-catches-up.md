# `FEED.READ` of a quiet prefix never advances behind a long backlog

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** The other events of a feed after a prefix's cursor take longer to skip than `--timeout`: about 24 million.
- **Symptom.** 30 of 30 calls timed out, and `BLOCK 0` then delivered the event.
- **Cause.** `readBatch` takes no batch without events before it has caught up, and discards the stream's position at the timeout.
- **Status.** Open. A possible fix: reply with the stream's watermark at the timeout, if that has advanced.
- **Test.** `TestFeedReadsOfAQuietPrefixPassALongBacklog`, marked as expected to fail.
