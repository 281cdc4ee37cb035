# A connection subscribes to at most 200 channels a second, if each has its own SUBSCRIBE

- **Found by** a model tester who tried the bug reports of similar systems, on real processes.
- **Trigger.** A connection sends a `SUBSCRIBE` for each of many channels.
- **Symptom.** Each takes 5 ms, so 2,000 take 11 s, and later commands wait. Name all channels in one command.
- **Cause.** The connection waits for each command's barrier before it parses the next. Each barrier needs a request to the group, and the reader
  keeps those `pollInterval` apart.
- **Status.** Open. A possible fix: let consecutive subscriptions share one barrier, and exempt linearizable requests from `pollInterval`.
- **Test.** `TestPipelinedSubscriptionsTakeFewRoundTrips`, marked as expected to fail.
