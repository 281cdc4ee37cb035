# A connection subscribes to at most 200 channels a second, if each has its own SUBSCRIBE

- **Found by** a model tester who tried the bug reports of similar systems, on real processes.
- **Trigger.** A connection sends a `SUBSCRIBE` for each of many channels.
- **Symptom.** Each takes 5 ms, so 2,000 take 11 s, and later commands wait. Name all channels in one command.
- **Cause.** The connection waits for each command's barrier before it parses the next. Each barrier needs a request to the group, and the reader
  keeps those `pollInterval` apart.
- **Fix.** The first command also starts a barrier for the subscriptions and unsubscriptions that directly follow it in the input, up to 32 KiB. A command
  that this has passed needs no other, so a group that is down still fails only its own channels. A new barrier waits for no `pollInterval`.
  2,000 commands took 0.09 s (measured).
- **Test.** `TestPipelinedSubscriptionsTakeFewRoundTrips`.
