# After a step back of the cluster time, a move expires a key with a short TTL

**Found by** a model tester of the store, on real processes.

**Symptom.** After `clock accept` had stepped back by an hour, a key with a TTL of 1.5 s was absent 0.1 s later, once it had moved from an idle
group to a busy one. Before the move, each transaction on that key and one of the busy group timed out.

**Cause.** The groups' log times stop a few seconds apart, and stay so until the former time. A TTL counts from the source's log time, and the target
keeps its own, later one. [The earlier fix](clock-accept-deletes-new-keys.md) postpones only absolute expiries.

A move also raises the target's log time to the source's, which expires the target's own keys.

**Fix.** All logs stop at the same time. Each storage node keeps its former timeline for 2 s after the origin of the new one. The catalog selects an
origin at which the former timeline shows a multiple of 500 ms, so the nodes round their estimates to one final time. Each leader appends an empty entry with it, before any entry with
the new time. No message or entry has a new format. A group that learns of the step too late has a later log time, and a handoff between unequal
log times is refused while they are over 1 s ahead.

| Option | What it lacks |
| --- | --- |
| Raise a TTL to the lead, up to a minute, like an absolute expiry | In the last minute the groups' leads differ, so equal TTLs of one transaction would differ. The source may have no lead at all |
| Append an entry with each node's own former time at the step | Groups learn of the step up to 0.5 s apart, so that difference remains |
| Postpone the expiries in an import | Transactions still time out, and a move by files reads no record |
| The catalog distributes the highest log time afterwards | That raise expires the keys that were written meanwhile, without any move |
| Delay the catalog's step too, with an origin in the future | Written first. The reply would outlast an attempt's timeout, and a reboot directly after an earlier reply would undo the step |
| Refuse handoffs from a lead of 1 s, alone | Built. `TestRestartOfEverythingUnderSlowClocksDoesNotStopExpiry` failed: the catalog cancels the move |

**Cost.** `clock accept` takes 2.5 s instead of 1 s.

**A reboot under slow clocks** continued from the catalog's last entry, up to 20 s before the log time of a busy group. No node has a former timeline then.
Storage nodes without a time now report their last entry's, and the catalog starts at the latest that is up to 30 s after its own. So there is normally no step back, and the
refusal from a lead of 1 s, which had been 30 s, concerns only a group that starts late or has missed a step.

| Option | What it lacks |
| --- | --- |
| Start 20 s after the catalog's last entry | A short outage would expire keys early |
| Step forward when a late group reports | It expires the keys that the other groups have written meanwhile |

**Cost.** A move with such a group is cancelled until its lead has passed.

**The last second of a lead** remained: a move then expired a key with a TTL of 700 ms after 21 ms (simulated). A node's cluster time is not exact enough for a lower bound of the refusal.
But a short lead can be awaited. The source now delays a release between unequal times until its cluster time has reached the later one, and serves the span meanwhile.
The first test of that had only this key, and passed with a wait of 680 ms for a lead of 900. It now has a second key whose TTL is nearly the lead.

**Cost.** Such a move starts up to 1 s later, and so does one whose target's cluster time is over 10 ms ahead of the source's, by that difference.

**The last 10 ms of a lead** first counted as the error of the cluster time, and were not awaited, so a move could expire a key that much early. A model reviewer of the guarantees found that.
Each group knows the lead of its own log time exactly, and now awaits it: the target before it asks for the release, and the source before it releases.
A wait for every difference of the two times was built first. It also delayed ordinary moves by a millisecond, which changed 2 of 16 seeded runs of `TestGroupWithAStalledDiskCarriesWhatTheOthersCannot`, and failed its own.
That test's bound also fails in 2 of those 16 seeds without any change.
What remains is the error of the cluster time: a reading arrives late by its time on the network, so the node that serves a key after an election or a move can be that much ahead of the one that set its expiry.

**Tests.** `TestLogTimesStopTogetherAtAStepBack`, `TestGroupThatMissesAStepBackExpiresNoKeyOfAnother`, `TestMoveAtTheEndOfALeadExpiresNoKey`, `TestSourceReleasesNothingBeforeTheLaterLogTime`, `TestMoveAfterARebootUnderSlowClocksExpiresNoKey` and `TestMoveAfterALateRebootUnderSlowClocksExpiresNoKey`.
`TestEventsShowTheStepBackOfARebootUnderSlowClocks` needs a step back, so its group now starts without reaching the catalog.
