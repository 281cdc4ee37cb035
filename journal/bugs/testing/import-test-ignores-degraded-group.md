# A test of imports expected a piece on a group whose replica was still down

`TestImportSpreadsOverAGroupThatHadNoLeaderAtItsStart` failed once in CI. Its message was not kept.

**Search.** 60 plain repetitions passed, as did 16 with a pause of 4 s instead of a moment, and 96 on two busy cores with freezes of all processes of up to 0.8 s.
So neither a late report of the leader nor a stall of the whole host causes it. Resuming the second paused replica one second after the first failed 3 of 4 runs:
`"0" is not positive`. That was the only failure found, and was inferred to be the one of CI. The inference was wrong: CI failed again, for [a bug of the placement](../scheduler/placement-avoids-a-returned-group.md).

**Cause.** The test waited only for a leader. A group with an unreachable replica is degraded, and ranks behind a group that has received one piece. So both
pieces went to the healthy group, as intended.

**Fix.** The test waits until all three replicas vote, and asserts the same. With the delayed replica it passed 10 of 10 runs.
