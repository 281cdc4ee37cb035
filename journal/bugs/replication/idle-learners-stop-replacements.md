# idle-learners-stop-replacements

A model that read the code suspected that eight stuck learners stop all automatic replacements. In simulation, eight groups that had lost their
leader during a replacement kept a ninth, healthy group from replacing a dead replica.

**Cause.** The limit of eight concurrent copies counted every running learner, also one that copies nothing.

**Fix.** It counts a learner only while its group has a leader and it has not caught up. Learners that are unreachable or stalled already counted as down.

**Test.** `TestLearnersOfGroupsWithoutALeaderDelayNoOtherReplacement`, which fails without the fix.

**Cost.** More than eight copies can run if such groups regain their leaders.

**A related lead: a leftover declaration stops a leader from demoting or replacing.** By reading, that needs survivors that are neither a quorum nor
the two acting voters, which only the declaration of a majority gave. [That is now refused](consensus-declare-lost-catalog-majority.md). Otherwise the declaration ends at the
leader's next tick, or after the promotion of the demoted survivor, which precedes the check of the declaration in `PlanNext`.
