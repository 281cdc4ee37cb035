# A receiver that stalls loses the large results of its writes

This bug is open, as `write-results-have-no-flow-control`.

- **Found by** the model that fixed [the aggregator's drops](aggregator-drops-write-results.md), and narrowed by a model tester of that fix, on real processes.
- **Symptom.** A gateway without an aggregator sent 32 `GETDEL`s of 1 MB to one group with the default memory, and received nothing for 600 ms. In two of five bursts,
  26 and 11 got `UNKNOWN ... the group no longer stores the result of the write`. Their keys are deleted, and no client has the values. In the simulation a pause of 500 ms loses 12 of 12 values, and one of 100 ms none.
- **Cause.** Reads wait while their connection is congested, but writes apply whatever their results weigh. A node's `sendlimit.Limiter` closes a connection whose backlog has not shrunk for 250 ms, once the
  backlogs have 2% of `--memory-mib`: 10 MiB by default, beyond the kernel's buffers. Any connection closes at 128 MiB, and an [aggregator](aggregator-exceeds-memory.md) drops what exceeds its memory.
  The sender repeats the writes, but a group stores only 4 MiB of results for that. The error is within the stated limit of the guarantees, and nothing applies twice.
- **Not tried.** A leader could refuse writes with `FlagReturnPrevious` from a congested connection, but one frame can hold all of them before any result exists.
  So it would need a limit on the size of a result in the log entry, as a transaction has, and a new cluster version.
- **Test.** `TestClientThatPausesGetsTheValuesOfItsDeletes` is expected to fail.
