# A pipeline on a busy connection of go-redis was not aborted on a slow link, and applied twice

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** A connection of go-redis 8 runs ten commands, and within 100 ms a pipeline that fits in one read: an `INCR`, six slow scripts and 24 `GET`s of 50 KB. The link to the client has 4 Mbit/s.
- **Symptom.** The client timed out and resent, so the `INCR` applied twice, as the first command or the last (4 of 4). Valkey applied it once. After a pause of 200 ms, the gateway aborted in time (4 of 4).
- **Cause.** Four reads that end between commands, less than 100 ms apart, make `backlog.isStream` take the input for that of a full-duplex client. Ordinary calls on a pooled connection do that.
  It held until the next read, and `abort.waitForAcknowledgement` and `abort.isDue` exempt a stream. So [that wait](send-buffer-delays-abort.md) did not happen.
- **Fix.** The evidence for a stream ends 100 ms after its last boundary, instead of at the next read. No wait or abort begins before a pipeline is 250 ms old. The case then applied once, and was aborted after 2.6 to 2.7 s (4 of 4, measured).
- **Option, rejected on paper.** Count a boundary only if its input precedes the earlier replies. That needs one more read for each call, and a stream of fast commands often has no such input.
- **Cost.** A real stream that the gateway has not read for 100 ms is treated as a pipeline until its next boundaries, as it already was after that read.
- **Test.** `TestPipelineOfABusyConnectionWaitsForAcknowledgement`.
