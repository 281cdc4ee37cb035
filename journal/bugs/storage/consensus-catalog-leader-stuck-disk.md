# consensus-catalog-leader-stuck-disk

A model that tested the running programs found it. A catalog leader with a stuck disk never handed over.

**Cause.** Only pending entries showed a stall, and it proposed none.

**Fix.** The replica probes its apply executor.

**Test.** `TestIdleLeaderWithABlockedApplyExecutorHandsOver`, which fails without the fix. The original reproduction passes.

**Cost.** Two empty tasks a second.
