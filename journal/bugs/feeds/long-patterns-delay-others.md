# Thousands of patterns with one literal prefix delayed other channels, if they contained long IDs

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** 3,000 subscribers each have `orders:*:customer:ID`, with IDs of 28 or 36 bytes, and those channels get 1,000 messages a second for 5 s.
- **Symptom.** Another channel was 7.7 and 14.8 s late with IDs of 28 bytes. At 2,000 a second for 8 s it was 32 s late, and 8.5 s with UUIDs. The host was busy.
  Valkey slowed the publishers down to 670 to 860 a second, and was at most 0.23 s late. With a literal prefix for each subscriber, the delay was 0.01 s.
- **Cause.** The executor of feeds, which all subscribers share, [matches one pattern of each](patterns-delay-other-subscribers.md) for each message, or wakes each beyond `maxFilterCost`.
  `PUBLISH` matches on the goroutines of its connections, so it acknowledges messages faster than the executor delivers them.
- **Fix.** The executor first looks for each pattern's literal suffix, and for its longest other literal part, in the channel (`pattern_filter.go`). That excludes other IDs without a match or a wakeup.
- **Result.** Measured once each on four cores: 10.5 s late before, and 0.06 s afterwards. With UUIDs and 2,000 offered a second, 0.2 s at 1,278 a second; Valkey 0.2 s at 649.
- **Not tried.** An index of those parts would also remove the visit of each subscriber. Slowing `PUBLISH` down would cover only the publisher's own gateway.
- **Limit.** Patterns that differ only in a shorter inner part, and subscribers with over four patterns of one prefix, cost what they did. `PUBLISH` still matches each pattern of the prefix.
- **Cost.** 48 bytes for each listed pattern.
- **Tests.** `TestMessageWakesNoSubscriberOfAnotherCustomer` and `TestPatternFilterExcludesNoMatch`. `TestPatternIsMatchedOutsideTheExecutorOfFeeds` now has a pattern without a literal suffix.
