# operator-forced-group-loses-ownership

A model that tested the operator's tools found it, also in release 0.1.0. After `force-recover` of a storage group whose survivor had missed a move, two groups
served the range, and a write through an old route was lost. If the move had been to that group, nobody served it, and no move, drain or backup succeeded.

**Cause.** Ownership changes only through the steps of a handoff. The catalog and the other group had seen the lost steps, so nothing repeated them.

**Fix.** In each term after a forced recovery, the leader asks the catalog for all of its group's routes until they agree with its ownership. A new log entry, from cluster version 3,
deletes a span that no route or unfinished handoff of the group names, or takes a route that it lacks, with whatever data it has. A source repeats a lost Release, and then Delete,
where the target's progress proves them. The entry names the route version and checks the generations, so a late copy has no effect. A group that is ahead of the catalog changes nothing.

**What the simulation added.** The real programs had shown two cases, both after the end of the move. Losing each step in turn also showed three handoffs that never ended, because the source had lost its Release.

**Tests.** `TestForcedGroupOwnsTheCatalogsRoutesWhicheverStepOfAMoveItHasLost` failed in 6 of its 12 cases before the fix. `TestLateRestoreHasNoEffect` and
`TestRestoreHasNoEffectOnAGroupThatHasLostNothing` cover the guards. The original reproduction passes in both directions.

**Cost and limits.** Until the group has reached the catalog, normally within a second, it may still serve a range that has left it. A range that it takes is empty, or as old as its last copy.
Handoffs that were superseded, or that returned a range, needed [a second fix](forced-group-handoff-never-ends.md).
