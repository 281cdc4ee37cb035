# `TIME` failed while the first group was down

- **Found by** a model tester of Redis clients, from reading.
- **Cause.** `TIME`, and a script without keys that uses the time, read the clock with a get of the empty key.
- **Fix.** While that key's group is [silent](stalled-group-fails-healthy-keys.md), they read the first route of another group. A plain `TIME` gives its first attempt
  a quarter of the timeout, so it also succeeds if it is the call that finds the silence. It waits for no earlier `TIME` of its connection.
- **Option.** The gateway's own estimate needs no group, but drifts without traffic, and could precede the time of a reply that the client already has from another gateway.
- **What remains.** A script without keys fails once if it finds the silence. An `EXEC` of only `TIME` still needs the first group.
- **Test.** `TestTimeNeedsNoParticularGroup`.
