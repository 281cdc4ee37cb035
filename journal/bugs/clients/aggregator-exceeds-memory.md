# A stalled gateway took its aggregator beyond its memory

- **Found by** a model tester of [the fix that keeps large results](aggregator-drops-write-results.md), on real processes.
- **Symptom.** A gateway sent 160 `GET`s of 1 MB through an aggregator with `--memory-mib 64`, and received nothing for 1.9 s. The aggregator's resident size reached 162 and 165 MiB in two runs, where 96 are stated.
- **Cause.** The 120 MiB that an aggregator may queue were outside its budget.
- **Fix.** The budget counts the backlogs of all links. One that exceeds 8 MiB grows only within the level of large values, so the aggregator's own small commands keep working. The peak is 84 MiB (measured, two bursts).
- **Cost.** An aggregator with little or no free memory drops responses sooner, so a write's large result [can be lost](write-results-have-no-flow-control.md). With 64 MiB that is from about 35 MiB on:
  of 80 `GETDEL`s of 1 MB from a gateway with 512 MiB that stalled for 220 ms, none and 29 got an expired result, and none did before. With the default memory, the 120 MiB fit.
- **Rejected.** Applying the budget to the first 8 MiB of a link too would drop results for healthy gateways whenever the aggregator's own clients fill its budget.
- **Test.** `TestAggregatorsBacklogIsWithinItsMemoryBudget`.
