# A host that was cut off blocked others' large writes

A model that ran stress tests found it. After 100 clients stopped within puts of 1 MiB, no write of over 256 KiB
succeeded for 50 s.

**Cause.** Each dead connection held its part of the listener's 20 MiB for 10 s, in consecutive batches.

**Fix.** While others wait for the budget, a holder that receives under 1 KiB in 400 ms is closed. The 10 s now count
from its last progress, so a slow frame can finish.

**Tests.** `TestStalledFramesYieldTheBudgetToAWaitingOne`.

**Cost.** Each 20 MiB of dead frames still delays large writes by 400 ms.
A client that stalls while the budget is contended has to resend.

## Slow senders

**Cause.** A frame reserves its whole size at its start, so four slow senders of the largest size held the budget until they finished.

**Fix.** A frame that would need over another second, at its rate in the last 400 ms, moves to a second budget of 20 MiB. While it waits for that, it keeps only the memory of the bytes that have arrived.
The holders of the second budget wait for nothing but their senders, so there is no deadlock.

**Rejected on paper.** Closing slow senders for a waiter, because they would then close each other for ever. Reserving bytes as they arrive can deadlock.

**Test.** `TestSlowFramesLeaveBudgetForAFastOne`. On real processes, 30 clients put 1 MiB at 100 kB/s each. In three runs, 7, 13 and 13 `SET`s of 300 KB timed out before the fix, and none after it.
At 400 kB/s, on an overloaded machine, the counts were 2, 1 and 0 before, and 3, 0 and 0 after; the last of those three failures was `overloaded`.

**Cost.** A listener's large frames take up to 40 MiB. Slow frames still wait for each other, and each 20 MiB of them delays the others once by 400 ms, or until its next TLS record.
Fast frames wait for slow ones again once the starts of the waiting ones fill the first budget.

## Open: `many-slow-senders-delay-large-writes`

A model tester sent frames of 1 MiB at 40 KiB/s to one budget, and a fast one 20 s later. That took under a second after 400 slow frames, 15 s after 600 and 3.5 minutes after 800 (simulated).
A frame that waits for the second budget keeps what has arrived in the first, so a faster sender keeps more. Releasing that part would leave the memory unbounded. No fix was attempted.
`TestHundredsOfSlowFramesLeaveBudgetForAFastOne` is expected to fail.
