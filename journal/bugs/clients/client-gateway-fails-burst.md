# A gateway failed a burst at once

A model that tested the Go client found it. During an election, about 25 of 160 puts of 1 MB failed with
`ErrOverloaded`, with most of a minute left.

**Cause.** An eviction by a gateway's engine was final for the client. A direct engine also refused a burst at a quarter
of `MaxPendingBytes`.

**Fix.** The client resends an evicted call until half of its timeout has passed, at about the rate of its results.
Those calls wait apart, so they delay no other range. A lone caller may fill all the free memory of an engine.

**Tests.** `TestEvictedCallIsSentAgainUntilHalfItsTimeout`, `TestBurstWithinMaxPendingBytesSucceeds`.

**Cost.** Under a lasting overload such calls fail later, and are sent several times.
