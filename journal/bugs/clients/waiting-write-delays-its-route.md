# A write that waited for stalled receivers delayed all operations of its route

This bug is open, as `waiting-write-delays-its-route`. Its fix was undone, because it lost values.

- **Found by** a model tester of [the flow control of write results](write-results-have-no-flow-control.md), which had caused it, on real processes.
- **Symptom.** Five clients with large `GETDEL`s in progress were stopped for 4 s, while another sent `SET ... GET` through a gateway. Plain `GET`s and `SET`s of other keys on the same engine of that gateway
  timed out after 1.5 s (measured, two of two runs). Without the `SET ... GET`, none took over 0.2 s.
- **Cause.** The leader refused that write with `StatusRetry`. An engine takes this for a fault of the route: it lowers the route's in-flight limit to one, which the oldest call fills again after each delay.
- **Test.** `TestWriteThatWaitsForStalledReceiversDelaysNoOtherOperation` is expected to fail.

**The undone fix.** The leader parked the write until its result had memory, and answered `StatusLocked` after 400 ms, which every client repeats without a delay of the route. No `GET` or `SET` then failed.
A model tester of that fix stopped five direct clients for 3 s, each with 16 deletes of 1 MB with `ReturnPrevious`. A second later, a Go client of a gateway sent 60 such deletes, and was stopped for 4 s.

| Build | Stops in which the gateway's client got `ErrResultExpired` (measured, three busy cores) | Values lost in such a stop |
| --- | --- | --- |
| Parked writes | 10 of 16 | 3 to 18 |
| Parked writes, and the gateway passes `StatusLocked` to a congested client | 7 of 9 | 5 to 18 |
| `StatusRetry`, as now | 1 of 14 | 9 |

The likely cause, which was not traced: the client has no unread result while its writes are parked, so it is not congested. They then resume together, and their results exceed the gateway's queue for one connection.
After `StatusRetry`, the route's low in-flight limit spaces them. The remaining loss may have had [a second cause](write-results-have-no-flow-control.md), which is fixed.

**A second attempt** followed [the fix that keeps results for resends](lost-replies-lose-write-results.md). Nine direct clients were stopped, the gateway had `--memory-mib 64`, and its client sent a delete every 2 ms.

| Build | Stops with a loss (measured, three busy cores) | Values lost in such a stop |
| --- | --- | --- |
| Parked writes | 3 of 8 | 7 to 33 |
| `StatusLocked` after 100 ms, without a resumption at the leader | 6 of 16 | 1 to 11 |
| `StatusRetry`, as now | 0 of 24 | |

These losses were not traced either. So `StatusRetry` stays.
