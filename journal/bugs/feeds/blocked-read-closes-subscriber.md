# A RESP3 subscriber got no message during its own `FEED.READ BLOCK`

A model tester that reads the bug reports of similar systems found it. None of eight messages arrived, and after 6 s the connection was closed as slow.

**Cause.** Only the connection's goroutine writes pushes, and it did so only between commands.

**Fix.** `FEED.READ`, `FEED.SNAPSHOT` and the changes of subscriptions write pushes while they wait. A push still follows the replies to earlier commands on keys, which `--timeout` bounds.

**Cost.** None.

**Test.** `TestFeedsAndMessagesWhileRangesMove/blocked_read`.
