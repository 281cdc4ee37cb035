# A rate-limited import stopped after a stall that exceeded the retention

- **Found by** a model tester of [the idempotency keys of imports](resumed-import-recreates-deleted-key.md), which had caused it.
- **Symptom.** With a retention of 1 s, an import with `--rate-mib 0.04` and a pause of its group for 3 s, the import stopped with `ErrRetentionExceeded` in 2 of 2 runs on real processes.
  The build without those keys finished. No data was wrong.
- **Cause.** A first run repeats such a refused put without its idempotency key if the attempt took under 15 s, because no record expires that soon. It measured that time when it
  collected the outcome. That was the end of the batch, so the time included the waits of up to 4,095 later puts for the limiter.
- **Fix.** The writer collects the outcomes of the oldest idempotent puts that have ended before it starts the next one. The same import then finished in 2 of 2 runs.
- **Bounds.** An attempt that really takes 15 s and exceeds the retention still stops the run, which can be resumed.
- **Cost.** One poll of a channel for each put.
- **Test.** `TestEndedIdempotentPutIsFinishedBeforeTheNextOne`.
