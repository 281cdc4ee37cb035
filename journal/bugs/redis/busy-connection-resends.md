# A pipeline on a busy connection of go-redis is not aborted on a slow link, and applies twice

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** A connection of go-redis 8 runs ten commands, and within 100 ms a pipeline that fits in one read: an `INCR`, six slow scripts and 24 `GET`s of 50 KB. The link to the client has 4 Mbit/s.
- **Symptom.** The client timed out and resent, so the `INCR` applied twice, as the first command or the last (4 of 4). Valkey applied it once. After a pause of 200 ms, the gateway aborted in time (4 of 4).
- **Cause.** Four reads that end between commands, less than 100 ms apart, make `backlog.isStream` take the input for that of a full-duplex client. Ordinary calls on a pooled connection do that.
  It holds until the next read, and `abort.waitForAcknowledgement` and `abort.isDue` exempt a stream. So [that wait](send-buffer-delays-abort.md) does not happen.
- **Status.** Open. A possible fix: count a boundary only if its input has arrived before the replies to the earlier input were written.
- **Test.** `TestPipelineOfABusyConnectionWaitsForAcknowledgement`, marked as expected to fail.
