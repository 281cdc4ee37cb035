# consensus-wait-is-not-reported

A model that tested the running programs found it. Nothing named the dead replica that a group waited for.

**Cause.** The description ignored replies that block a vote.

**Fix.** It names each absent member whose log is ahead of all reachable ones.

**Test.** `TestWaitNamesTheDeadReplicaWithTheNewestLog`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
