# After a step back of the cluster time, a move expires a key with a short TTL

**Found by** a model tester of the store, on real processes. Fixed for `clock accept`; the rest is **open,** as `move-after-step-back-expires-key`.

**Symptom.** After `clock accept` had stepped back by an hour, a key with a TTL of 1.5 s was absent 0.1 s later, once it had moved from an idle
group to a busy one. Before the move, each transaction on that key and one of the busy group timed out.

**Cause.** The groups' log times stop a few seconds apart, and stay so until the former time. A TTL counts from the source's log time, and the target
keeps its own, later one. [The earlier fix](clock-accept-deletes-new-keys.md) postpones only absolute expiries.

A move also raises the target's log time to the source's, which expires the target's own keys.

**Fix.** All logs stop at the same time. Each storage node keeps its former timeline for 2 s after the origin of the new one. The catalog selects an
origin at which the former timeline shows a multiple of 500 ms, so the nodes round their estimates to one final time. Each leader appends an empty entry with it, before any entry with
the new time. No message or entry has a new format. A group that learns of the step too late has a later log time, and a handoff between unequal
log times is refused while they are over 30 s ahead.

| Option | What it lacks |
| --- | --- |
| Raise a TTL to the lead, up to a minute, like an absolute expiry | In the last minute the groups' leads differ, so equal TTLs of one transaction would differ. The source may have no lead at all |
| Append an entry with each node's own former time at the step | Groups learn of the step up to 0.5 s apart, so that difference remains |
| Postpone the expiries in an import | Transactions still time out, and a move by files reads no record |
| The catalog distributes the highest log time afterwards | That raise expires the keys that were written meanwhile, without any move |
| Delay the catalog's step too, with an origin in the future | Written first. The reply would outlast an attempt's timeout, and a reboot directly after an earlier reply would undo the step |
| Refuse handoffs from a lead of 1 s | Built. `TestRestartOfEverythingUnderSlowClocksDoesNotStopExpiry` failed: the catalog cancels the move |

**Cost.** `clock accept` takes 2.5 s instead of 1 s.

**Open.** A reboot of all machines under slow clocks continues from the catalog's last entry, up to 20 s before the log time of a busy group. No node has a former
timeline then. A move within those seconds can expire a key by that difference, and so can one with a group that missed a step, in its last 30 s.

**Tests.** `TestLogTimesStopTogetherAtAStepBack` and `TestGroupThatMissesAStepBackExpiresNoKeyOfAnother` fail without the fix.
`TestMoveAfterARebootUnderSlowClocksExpiresNoKey` is expected to fail. It replaces a test of two stores whose unequal log times were set by hand.
