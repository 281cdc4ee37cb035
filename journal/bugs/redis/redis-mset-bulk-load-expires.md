# A bulk load of MSETs expired on a healthy cluster

- **Found by** a model that tested the Redis protocol.
- **Symptom.** Eight pipelines of 1,000 `MSET`s of 100 keys failed 45% of their commands.
- **Cause.** Each connection ran 128 transactions at once, here 12,800 keys. The queue that this made took over 100 ms, which
  counted as a stall against the rest of the pipeline.
- **Fix.** A connection starts no transaction while 256 operations are running. The wait for a batch that succeeds within half of
  the timeout does not count as a stall.
- **Test.** `TestBusyClusterGetsFewKeysAndExpiresNoBacklog`.
- **Cost.** One connection runs three such `MSET`s at a time, so a load over a slow network needs more connections. On a cluster
  that is slow but answers, a long pipeline takes longer instead of failing.
