# A test of an overloaded gateway required a rate in real time

Found by a model that ran the gateway's tests with `-race`, under freezes of up to 2 s on busy cores. In `TestOverloadedGroup`, 26% of the clients that leave before the
timeout succeeded, where 28% were required.

**Cause.** That is 85% of the group's capacity in the median of eleven real seconds. A stalled host loses that capacity, and most seconds had a stall.

**Fix.** The clients increment one counter, so each value is one unit of the group's work. In the median of eleven runs of 200 values, over 85% must have reached a client in time.
That measured 194 to 200 of 200, with and without freezes. It does not show an idle group: `TestOverloadOfManyConnectionsKeepsGoodputAndEnds` requires 90% of the capacity for such clients, in simulated time.

**In the same run,** `TestRepeatIsAnsweredBehindAStalledTransaction` got `the command waited behind earlier ones of its connection`. It needs the default timeout of 1.5 s, which one freeze
exceeds. Its gateway now has the clock that omits the process's stalls, and it passed 8 runs under those freezes, without `-race`.
