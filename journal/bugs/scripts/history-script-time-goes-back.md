# A script's TIME preceded a write that it overwrote

- **Found by** a model that checked recorded histories.
- **Symptom.** With two gateways, a stored `TIME` decreased, and the later holder of a lock got the earlier `TIME`.
- **Cause.** A round takes its time from its first load, and commits later. Only the revision of a present key that it had read tied it to that time. A blind put had
  no condition, and an absent key could be created and removed unnoticed.
- **Fix.** A round that has used its time commits each write on the condition of a revision from before that time. An absent key gets one from a watch,
  after which the round runs again. A watch no longer waits for a shared lock, which may be the round's own reservation.
- **Remainder, since [fixed with locks](../../design/script-time.md), which replace those conditions.** The time was still that of the load, not of the commit. So a script that only reads a key can have a later `TIME` than the key's next writer.
  Preventing that needs a replicated read time for each key, or exclusive locks while a script runs. Absent keys need cluster version 3.
- **Attempt, not kept.** The commit had to come in the millisecond of the round's time. The expected failure passed. On real processes, a script that runs for a few
  milliseconds then never committed: 0 of 10, against 10 of 10. Nor would it suffice, because a leader serves reads between giving an entry its time and applying it.
  On paper, a time in the future only reverses the error: a later reader sees the write, and has an earlier `TIME`.
- **Tests.** `TestTimeFollowsTheWritesThatAJobOverwrites`, `TestWatchPassesOnlySharedLocks`. `TestTimeFollowsTheReadsOfAWrittenKey`.
- **Cost.** Such a round's blind puts now conflict, and creating a key takes one more log round, read and run. With 24 clients on three gateways and a loaded
  machine, scripts that use `TIME` had about 60% of their rate on new keys, and 35% on one key that they overwrote or that kept expiring. Others are unaffected.
