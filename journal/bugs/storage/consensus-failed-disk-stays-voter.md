# consensus-failed-disk-stays-voter

A model that tested the running programs found it. A replica that stored nothing stayed a healthy voter.

**Cause.** Liveness followed heartbeats alone.

**Fix.** A replica that its leader reports as stalled for 3 s is down, if a majority works. A stalled replica is not ready.

**Test.** `TestReplicaThatStoresNothingIsReplaced`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
