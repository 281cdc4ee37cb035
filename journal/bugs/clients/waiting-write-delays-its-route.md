# A write that waited for stalled receivers delayed all operations of its route

- **Found by** a model tester of [the flow control of write results](write-results-have-no-flow-control.md), which had caused it, on real processes.
- **Symptom.** Five clients with large `GETDEL`s in progress were stopped for 4 s, while another sent `SET ... GET` through a gateway. Plain `GET`s and `SET`s of other keys on the same engine of that gateway
  timed out after 1.5 s (measured, two of two runs). Without the `SET ... GET`, none took over 0.2 s.
- **Cause.** The leader refused that write with `StatusRetry`. An engine takes this for a fault of the route: it lowers the route's in-flight limit to one, which the oldest call fills again after each delay.
- **Fix.** The leader parks the write until its result has memory, and answers `StatusLocked` after 400 ms. Every client repeats that without a delay of the route.
- **Result.** Measured with the same stall: no `GET` or `SET` failed, and the slowest took 0.6 s on a busy host.
- **Cost.** Such writes can take half of the memory for parked operations, which locks and handoffs share.
- **Limit.** Once half of the parked operations' memory is used, such writes get `StatusRetry` as before.
- **Test.** `TestWriteThatWaitsForStalledReceiversDelaysNoOtherOperation`.
