# A copy of a forced recovery's survivor leads beside learners that were replaced

Open: `forced-survivor-copy-leads-alone`. **Found by** a model tester of the [fix of a declared swap](declared-swap-elects-old-copy.md), on real processes. Release 0.3.0 has it too.

**Trigger.** After a forced recovery, the survivor's disk is copied while it is the only voter and has learners. All of those are paused or cut off, and replaced, and never stop.
The group grows to three voters. The survivor later starts from the copy and reaches the catalog and those learners, but neither new voter. The learners do not reach the catalog.
Only one current member has a faulty disk, and the forced recovery has long ended.

**Symptom.** The copy leads. A gateway reads the value from before an acknowledged write, and the copy acknowledges new ones. One of the two logs is dropped when the new voters return.

| Run (measured) | Stale read | Lost write |
| --- | --- | --- |
| As above | 3 of 3 | The copy's, in both runs that made one |
| Release 0.3.0 | 2 of 2 | The copy's in one. In the other, the group's write had not returned after 20 s |
| The learners reach the catalog | 0 of 2 | None |
| The survivor keeps its disk | 0 of 1 | None |

**Cause.** A restarted sole voter needs the replies of its learners, which [were meant to show](../../design/recovery.md#forced-recovery) any growth. But it removes a learner without that one's acknowledgement.
The catalog's answer lists the new voters, and omits the learners. `showsRetirement` and `listSilentSuccessors` both ignore it in a forced configuration, whose replica the catalog may have retired,
and neither looks at learners. So any answer ends the wait.

**Why it stays open.** No time remained to model and test another change to voting, so no fix was tried. A candidate: a suspect sole voter also waits for each listed replica that its configuration neither has, nor has removed or abandoned.
That must not block a restart between the catalog's choice of a spare and its addition as a learner. By the code, a forced catalog's survivor has the same gap, and nobody to ask.

**Test.** `TestCopyOfAForcedSurvivorDoesNotLeadBesideReplacedLearners`. `TestNoOldConfigurationLosesAWrite` has no forced configuration.
