# `--check` failed a correct run whose datasets shared some counters

- **Found by** a model that tested sales.
- **Symptom.** Correct counters were reported as if increments had applied twice.
- **Cause.** Datasets counted as sharing keys only if their first keys were equal.
- **Fix.** `Dataset.SharesKeys` compares the keys, and the totals of a shared counter are added up.
- **Test.** `testSharedCounters` in `TestRunOnARealCluster`.
- **Cost.** None.
