# A leader on a link of 100 Mbit/s stays while contended cores delay its followers' probes

- **Found by** the model that wrote the [link probes](../../design/leader-progress.md), and repeated by a model tester of handovers, on real processes.
- **Symptom.** Seven processes and a load generator shared four cores. Only the leader's link was limited, and 6,400 puts of 1 KB were in flight. It served about 5,300 a second, and 12 to 17% failed.
  It still led after 20 s in 2 of 2 runs with four more busy processes, and in 1 of 2 without them. Without the limit the group served 10,600 a second, and one put failed (measured).
- **Cause.** `judgeRate` needs both followers' probes to take under about 7 ms, in ten more ticks than not. They took 5 to 35 ms on unlimited links (measured in an instrumented build).
  A probe's time includes any wait for a core, and only the last probe counts.
- **Status.** Open. A possible fix, not tried: report the fastest of the recent probes. It would overstate a link whose rate limit permits bursts.
- **Test.** `TestLeaderOnASlowLinkHandsOverAlthoughProbesAreDelayed`, marked as expected to fail.
