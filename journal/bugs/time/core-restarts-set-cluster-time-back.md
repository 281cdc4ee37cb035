# core-restarts-set-cluster-time-back

A model that checked histories on the real programs found it. Under correct clocks, each restart of all processes set the cluster time back by about 45 ms,
and the errors added up. My [fix of restarts under fast clocks](restart-under-fast-clocks.md) had caused it.

**Cause.** The catalog took the storage nodes' estimate whenever it was earlier, and an estimate is always late by its time in transit. Each node then
stored the lowered time as its anchor, from which the next restart began.

**Fix.** An anchor replaces a wall clock only if they differ by over a second, and the storage nodes outvote the catalog only by over 5 s.

**Test.** `TestRestartsUnderCorrectClocksDoNotSetTheTimeBack`, which fails without the fix. The original reproduction passes.

**Cost.** Wall clocks that are ahead by less than that still advance the time at a restart.
