# Thousands of patterns with one literal prefix still delay other channels, if they contain long IDs

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** 3,000 subscribers each have `orders:*:customer:ID`, with IDs of 28 or 36 bytes, and those channels get 1,000 messages a second for 5 s.
- **Symptom.** Another channel was 7.7 and 14.8 s late with IDs of 28 bytes. At 2,000 a second for 8 s it was 32 s late, and 8.5 s with UUIDs. The host was busy.
  Valkey slowed the publishers down to 670 to 860 a second, and was at most 0.23 s late. With a literal prefix for each subscriber, the delay was 0.01 s.
- **Cause.** The executor of feeds, which all subscribers share, [matches one pattern of each](patterns-delay-other-subscribers.md) for each message, or wakes each beyond `maxFilterCost`.
  `PUBLISH` matches on the goroutines of its connections, so it acknowledges messages faster than the executor delivers them.
- **Status.** Open. Possible fixes: compare a pattern's literal suffix first, or index it. Slowing `PUBLISH` down would cover only the publisher's own gateway.
- **Test.** `TestMessageWakesNoSubscriberOfAnotherCustomer`, marked as expected to fail. It covers the wakeup with UUIDs, not the cost of the matches.
