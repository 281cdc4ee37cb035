# The patterns of one subscriber delayed all messages of its gateway

A model tester of feeds found it. With 500 patterns of 2 kB, one message on a channel of 4 kB delayed another subscriber by 17 to 26 s.

**Cause.** The executor of feeds matched each pattern, in O(pattern × channel). Each `PUBLISH` did too, under the broker's lock, for which the executor waits.

**Fix.** The executor selects subscribers by the literal prefixes of their patterns, and queues the message once for each. The subscriber's goroutine matches, and is closed as a slow subscriber if it falls 5 s behind.
Its changes of patterns pass through the same queue, so a message meets the patterns of its delivery. `PUBLISH` releases the lock during each match.
A match that backtracks over 16 KiB continues in a bit-parallel automaton. The tester's delay is now 0.01 s.

That first fix woke every subscriber of a prefix. A second model tester had 3,000 with `orders:*:<n>`: at 2,000 messages a second, another channel was 2 to 3.5 s late instead of 0.03 s.
So the executor matches up to four short patterns of a subscriber itself, which costs less than the wakeup.

**Options.** A limit of patterns would break programs, and a user may open more connections. A faster matcher alone leaves the number of patterns unbounded.

**Cost.** Subscribers of one pattern each match it, and one with many or long patterns wakes for each message with their literal prefix. A pattern counts 512 bytes and its name more in the budget.
`PUBLISH` still matches the patterns whose prefix its channel has, as in Valkey, because its reply counts them. That delays only its own connection, by 0.6 ms for each of the tester's patterns on a loaded host.

**Tests.** `TestPatternIsMatchedOutsideTheExecutorOfFeeds`, `TestQueuedMessageIsMatchedWithThePatternsOfItsDelivery` and `TestGlobAutomatonAgreesWithBacktracking`.
