# writer-slows-its-group

- **Found by** [a model that read the code](../../measurements/promise-check.md#not-covered). It was not measured on real processes.
- **Symptom.** A failed condition that returned 512 KiB counted as 0.8 cost units, and a get of that value as 431. Such a writer could occupy
  a leader that looked idle.
- **Cause.** Only reads were charged for their results.
- **Fix.** The results of a log entry are priced like those of reads, which also covers the gets of a transaction. The scheduler then sees the load.
- **Cost.** One comparison for each batch, and a pass over results that are much larger than their requests.
- **What remains.** No client has a quota, as the guarantees state. Scattered sequences are not priced.
- **Test.** `TestFailedConditionCostsAsMuchAsAGet`, which was an expected failure.
