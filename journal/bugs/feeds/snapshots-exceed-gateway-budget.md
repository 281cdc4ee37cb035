# Mirrors took a gateway to five times its memory

Forty connections each subscribed to the mirror of another prefix with the same 30 MB. A gateway with 256 MiB and a timeout of 8 s reached 1,305 MiB (measured).

**Cause.** The budget counted a mirror only once its snapshot was complete. `FEED.SNAPSHOT` had four slots for that reason, but mirrors used none. Neither were the undelivered events of a stream counted.

**Fix.** Snapshots and streams reserve their records as these arrive, and fail as overloaded. The same run then reached 288 MiB. Slots for mirrors would have delayed the many small ones of a seat map by sections.
A mirror does not retry that failure, because its own earlier copy may be what fills the budget.

**Open.** Answers in flight are not counted. A reservation for each request would admit only a few hundred idle readers, so the first request of a reader needs a lower limit of its answer instead.

**Tests.** `TestMirrorWhoseSnapshotExceedsTheBudgetFailsAndReleasesIt`, `TestStreamBeyondItsBudgetFailsAndReleasesIt`.
