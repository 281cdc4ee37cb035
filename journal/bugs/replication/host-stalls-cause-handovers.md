# Stalls of a whole host cause needless handovers

- **Found by** a model's [search over seeds](../../measurements/open-bug-searches.md#stalls-of-a-whole-host), in the simulation.
- **Symptom.** Up to three handovers in 20 s, although all replicas stalled together.
- **Cause.** Each replica samples its own timers, so two meters on one host differ by what their samples miss. A follower's deficit ended while the leader's still exceeded
  the threshold. The leader also accepted an answer from before the stall that had taken it over that threshold.
- **Fix.** The successor must not have been starved for a second, and the leader asks it when its own deficit reaches 160 ms, not 60 ms.
- **Cost.** A leader that runs a tenth of each 50 ms is replaced within 400 ms instead of 354 ms. The other periods are unchanged (simulated).
- **Test.** `TestHostStallsWithShortGapsCauseNoElection`.

Seeds of 60 with an election in 20 s (simulated):

| Stalls; gaps up to, ms | Before | With the second of memory | With both changes |
| --- | --- | --- | --- |
| 300; 100 | 23 | 0 | 0 |
| 150; 50 | 14 | 1 | 0 |
| 100; 30 | 9 | 0 | 0 |
| 2,000; 100 or 300 | 2 each | 0 | not run |
