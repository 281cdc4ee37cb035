# A slow write was sent three times

- **Found by** a model tester of the frame budgets, on real processes.
- **Trigger.** A write takes over about half a second on its link, and its progress has gaps of over 50 ms. The link delivered 16 KiB at a time, as TLS does.
- **Symptom.** A lone put of 1 MB at 3.2 Mbit/s needs 2.5 s, and timed out after 5 s. A copy took a detour, and another the direct path again, all on the same link.
- **Cause.** In a gap the client probes the followers, and their answer starts the timer of a detour. Only a response of the leader reset that timer, so a later gap found it expired.
- **Fix.** Progress resets it too. The put takes 2.5 s, or 4.0 s at 2 Mbit/s.
- **Test.** `TestSlowWriteCausesNeitherADetourNorAHandover`.
- **Cost.** `slow-path-to-leader-takes-no-detour`, below.

## Open: `waiting-large-writes-are-resent`

A silence of about 200 ms still causes a detour. A frame that waits for its listener's budget of 20 MiB reports no progress, so each such client sends a copy. 50 clients behind one link of 120 Mbit/s each wrote 1 MB,
which takes 3.3 s. The link carried 77 MB in 5 s, and 22 to 26 writes timed out. By the same timer, TLS below about 0.7 Mbit/s should cause a detour too, which was not run.

Progress during the wait was rejected on paper: a connection behind slow senders would then stay blocked for minutes, where the detour now takes its small operations around them.
`TestFrameThatWaitsForTheBudgetReportsProgress` is expected to fail.

## Open: `slow-path-to-leader-takes-no-detour`

A model tester of this fix found it on real processes. Only the clients' path to the leader was narrowed, to 0.5 or 1 Mbit/s, during a put of 1 MB. That put timed out after 5 s, and so did a small put of the same client behind it, in 5 of 5 runs.
With the client from before the fix, or with release 0.3.0, they took about 2 s. The servers from before [the fix of handovers](../replication/slow-frames-cause-handovers.md) handed over, and the put took 3 s.

Progress resets the timer of a detour at any rate, and the client cannot tell whether the path through a follower is faster. The fix stays, because the old bug needed only a slow link at the client.
`TestLargeWriteTakesADetourAroundASlowPathToTheLeader` is expected to fail.
