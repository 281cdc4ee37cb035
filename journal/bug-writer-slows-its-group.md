# writer-slows-its-group

- **Found by** [a model that read the code](promise-check.md#not-covered). It was not measured on real processes.
- **Symptom.** A failed condition that returns 512 KiB counts as 0.8 cost units, and a get of that value as 431. Such a writer can occupy
  a leader that looks idle. Scattered sequences are not priced either.
- **Cause.** Only reads are charged for their results, and no client has a quota.
- **Fix.** Open, and not tried. Pricing these results would let the scheduler see them, but only a quota would stop the writer.
- **Test.** `TestFailedConditionCostsAsMuchAsAGet` is expected to fail.
