# `workload merge` combined the shards of different runs

- **Found by** a model that read the code.
- **Symptom.** Shards with other start times or scales merged into one result, whose counter check then meant nothing.
- **Cause.** A shard's output recorded neither.
- **Fix.** It records its start, peak rates and key counts, and `merge` compares them.
- **Test.** `testShards` in `TestRunOnARealCluster`.
- **Cost.** None.
