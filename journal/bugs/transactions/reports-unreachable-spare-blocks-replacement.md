# reports-unreachable-spare-blocks-replacement

A model that tested the running programs found it. A spare that accepted no connection stayed a learner.

**Cause.** Liveness followed heartbeats alone.

**Fix.** A replica that does not answer its leader is down.

**Test.** `TestSpareThatAcceptsNoConnectionIsReplaced`, which fails without the fix. The original reproduction passes.

**Cost.** That process is not selected as a spare for ten minutes, unless it restarts.
