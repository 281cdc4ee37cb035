# `UNSUBSCRIBE` discarded messages that had been acknowledged

A model tester that reads the bug reports of similar systems found it. Up to 298 of 300 messages that were published just before an `UNSUBSCRIBE` never arrived.

**Cause.** A gateway learns of a message some milliseconds after its commit. `SUBSCRIBE` waited for a barrier, but the end of a subscription did not.

**Fix.** `UNSUBSCRIBE`, `PUNSUBSCRIBE`, `RESET` and `QUIT` pass that barrier first. If it times out, the connection closes, because a confirmation would hide the loss.

**Cost.** Each takes a quorum round, and needs the groups of its channels.

**Test.** `TestFeedsAndMessagesWhileRangesMove/unsubscribe`.
