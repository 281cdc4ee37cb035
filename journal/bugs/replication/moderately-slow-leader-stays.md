# moderately-slow-leader-stays

The figures in [failover.md](../../design/failover.md) showed it: a leader whose syncs take 30 ms, beside followers at 0.5 ms, never handed over, and delayed every write. The
guarantee did not state the threshold of 40 ms.

**Cause.** The one rule counted the ticks at which a follower was ahead against those at which none was. Jitter can satisfy that, so it needed a high threshold.

**Fix.** A second rule applies from 10 ms, if a follower is ahead at 30 consecutive ticks. The guarantee states both.

**Tests.** `TestOnlyAPersistentlySlowDiskCausesATransfer` had required that a leader at 30 ms stays, and now requires one transfer.
`TestEqualDisksWithJitterCauseNoTransfer` guards against needless ones. Both are simulated; the rule has not run on real disks of different speeds.

**Cost.** One more transfer where disks differ that much. A leader under 10 ms, or one with too few writes to be behind at every tick, stays.
