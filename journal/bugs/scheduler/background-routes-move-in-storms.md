# Large background routes moved in storms during a sale

- **Found by** a model tester of the system's limits, on 200 groups.
- **Symptom.** In one sale, 186 routes of up to 130 MB moved for a median load of 370 operations a second, and 312 handoffs were unfinished. On 16 groups the background failed
  4.4% in a sale with such moves, and 0.003% in one without (measured, one run each).
- **Cause.** Some groups' estimates fell to about their background load. Such a route then waited only 1.4 s for a copy of over a minute, and took one of its target's eight handoffs,
  which the sale needed. Why the estimates fell was not isolated. The simulator shows the same moves when two groups are slow for 12 s.
- **Fix.** A route whose load has not risen waits 16 times as long, up to 30 s (`outweighsCopy`). In a flood, a target may have at least 16 handoffs, of which other moves take at most eight.
- **Rejected**, by reasoning. A wait in proportion to the unserved share: it still moves those routes after 3 s. A wait only for minor routes: 370 of 6,000 is not minor.
- **Tests.** `TestLargeBackgroundRoutesLeaveASlowGroupOnlyIfItStaysSlow`, `TestFloodIsSpreadOverGroupsWithTheirLimitOfSlowMoves`.
- **Cost.** A group that stays too slow for its usual load, and has only large routes with little load, fails operations for longer: its first route of 160 MiB with 333 operations a
  second moves after 25 s instead of 2 (simulated). The fix has not run on 200 real groups.
