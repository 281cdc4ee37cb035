# A TTL that a script's later write kept ended 57 years late

- **Found by** `TestWhileRangesMove`, and a model that checked recorded histories.
- **Symptom.** After `SET` with a TTL and `INCR` in one round, the expiry was too high by the Unix time.
- **Cause.** The change that keeps TTLs as durations stored the evaluated, absolute expiry as the duration. No release had it.
- **Fix.** A write that keeps a pending TTL keeps its duration.
- **Test.** `TestWhileRangesMove`: the differential and rate limiter subtests.
- **Cost.** None.
