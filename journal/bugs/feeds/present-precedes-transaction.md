# The present of a feed could precede an acknowledged transaction

A model tester of feeds found it. After an `MSET` whose anchor was outside the prefix, `FEED.READ` reported no more events in up to 127 of 300 rounds, and a reader from `$` got that write in up to 190.

**Cause.** The present was the highest stamp of the span's own groups. A transaction is acknowledged at its commit, which has a later stamp on the anchor's group.

**Fix.** A search follows each piece that has write intents until those have ended, and takes the stamp after that. A watermark below the position shows such a piece. The two were equal if the prepare was the last entry, so a leader now lowers the watermark by one in that answer.
A span of all keys has every anchor, and waits for nothing. Asking all groups instead would make each reader depend on all of them.

A barrier of messages had a related gap, found by reading: it took the answer of a group that had yet to acquire the channel for that of the owner. A piece now says so.

**Cost.** The present of a span with intents takes one more request. Its reader had to wait for those intents before too.

**Tests.** `TestPresentFollowsATransactionWithAnAnchorOutsideItsSpan` and `TestBarrierWaitsForAGroupThatHasYetToAcquireItsChannel`.
