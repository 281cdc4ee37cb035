# A host that was cut off blocked others' large writes

A model that ran stress tests found it. After 100 clients stopped within puts of 1 MiB, no write of over 256 KiB
succeeded for 50 s.

**Cause.** Each dead connection held its part of the listener's 20 MiB for 10 s, in consecutive batches.

**Fix.** While others wait for the budget, a holder that receives under 1 KiB in 400 ms is closed. The 10 s now count
from its last progress, so a slow frame can finish.

**Tests.** `TestStalledFramesYieldTheBudgetToAWaitingOne`.

**Cost.** Each 20 MiB of dead frames still delays large writes by 400 ms, and slow senders that make progress keep their
part. A client that stalls while the budget is contended has to resend.

## Open: `slow-senders-block-large-writes`

A frame reserves its whole size at its start, so four slow senders of the largest size hold the budget until they finish. Closing them for a waiter was rejected on paper, because slow clients
would then close each other for ever. Reserving bytes as they arrive can deadlock. `TestSlowFramesLeaveBudgetForAFastOne` is expected to fail.
