# After a step back of the cluster time, a move expires a key with a short TTL

**Found by** a model tester of the store, on real processes. **Open,** as `move-after-step-back-expires-key`.

**Symptom.** After `clock accept` had stepped back by an hour, a key with a TTL of 1.5 s was absent 0.1 s later, once it had moved from an idle
group to a busy one. Before the move, each transaction on that key and one of the busy group timed out.

**Cause.** The groups' log times stop a few seconds apart, and stay so until the former time. A TTL counts from the source's log time, and the target
keeps its own, later one. [The earlier fix](clock-accept-deletes-new-keys.md) postpones only absolute expiries.

**Options.** None has been implemented.

| Option | What it lacks |
| --- | --- |
| Raise a TTL to the lead, up to a minute, like an absolute expiry | In the last minute the groups' leads differ, so equal TTLs of one transaction would differ. It misses keys from before the step |
| Append an entry with the former time to each log at the step | Groups learn of the step at different times, so a smaller difference remains |
| Postpone the expiries in an import | Transactions still time out, and a move by files reads no record |

**Test.** `TestMoveAfterAStepBackExpiresNoKeyWithAShortTTL` is expected to fail.
