# The snapshot of a shared mirror lacked acknowledged writes, or held half a transaction

A model tester of feeds found it. With another subscriber on the gateway, 100 of 100 snapshots lacked the write before their `SUBSCRIBE`, and up to 26 held one key of a transfer.

**Cause.** A later subscriber got the mirror's current state, which is late and no cut. On a gateway that was cut off, it could have any age.

**Options.** A scan for each subscriber defeats the sharing, and the updates that follow may be older than it. A barrier alone makes the state current, but no cut.

**Fix.** The mirror makes a cut on request. It finds the present and reaches it, and then defers later events until all groups have reached the highest stamp that it has applied.
A lent key needs care there: its state at the cut may be in an overtaken event, which a mirror otherwise skips. A request for several channels keeps each snapshot and its updates until all are ready.

**Cost.** A later subscriber waits for a quorum round and up to 100 ms, and needs all groups of the prefix. A group that stops at that moment delays the other groups' updates once, by about 200 ms.

**Tests.** `TestCutsOfAMirrorUnderRandomFaults`, `TestCutHasAnOvertakenEventOnlyIfTheLaterOneIsDeferred`, and `TestFeedsAndMessagesWhileRangesMove/later_mirror`.
