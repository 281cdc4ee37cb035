# A stock that overloaded any group moved again and again

- **Found by** a model tester of the system's limits, on 16 and 200 groups.
- **Symptom.** The stock of a sale moved up to four times in 12 s, also to groups with low estimates.
- **Cause.** The source's other load counted against the throughput that its congestion had shown, and a target's against an untested estimate. So an equally loaded
  target always seemed emptier. With estimates of four times the capacity, the simulator moves a stock twice and then undoes that.
- **Fix.** A relief records the throughput of a congested source for a minute. If the next owner is congested at no less than 80% of that, the load brings the congestion with it, and the
  target's other load counts against the same throughput (`bottleneck.go`). A stock still leaves a group that is slower, and still moves to one with less other load.
- **Failed attempt.** The rule only for whole moves and hot keys. A partition of key sets, all of which share the stock, then made the same move.
- **Not changed.** The choice among targets. Their low estimates were probably ceilings that the stock had left on its earlier visits (a guess).
- **Test.** `TestStockThatOverloadsAnyGroupMovesOnce`.
- **Cost.** After two equally slow groups, a faster one is not tried for a minute unless it has less other load.
