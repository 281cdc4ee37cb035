# `FEED.READ` of a quiet prefix never advances behind a long backlog

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** The other events of a feed after a prefix's cursor take longer to skip than `--timeout`: about 24 million.
- **Symptom.** 30 of 30 calls timed out, and `BLOCK 0` then delivered the event.
- **Cause.** `readBatch` takes no batch without events before it has caught up, and discards the stream's position at the timeout.
- **Fix.** A call that times out leaves a checkpoint in its gateway, with the positions of its pieces. A call with the same prefix and cursor continues
  there, on any connection. With 12 million events and `--timeout 200ms`, the event arrived after 5 errors (measured).
- **Not chosen.** A reply with the stream's watermark needs no state, but a consumer takes a reply without events for being current. It also cannot pass
  [an undecided transaction](outage-backlog-stops-feed-read.md). A stream that keeps running between calls would hold requests and memory for departed clients.
- **Cost.** Up to a sixteenth of the gateway's budget, for up to an hour.
- **Test.** `TestFeedReadsOfAQuietPrefixPassALongBacklog`.
