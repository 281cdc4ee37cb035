# A voter that was declared lost during its swap elected a leader with an old copy of the other

- **Found by** a model tester of the [previous fix](declared-voter-elects-old-copy.md).
- **Trigger.** The demoted member is paused, and one of the two voters is being replaced. That one acknowledges the joint configuration, and is cut off before it learns of the commit. It is declared lost, and
  the swap ends. The other voter later starts from a copy, and reaches those two, but neither the catalog nor the new member. Only one current member has a faulty disk.
- **Symptom.** On real processes, a gateway read the value from before an acknowledged write in 3 of 3 runs, and in none of 3 with the fix or in a run without the copy.
  After all nodes had returned, the group kept the old value in two of those runs, and had no leader for the rest of the third, which was 30 s.
- **Cause.** The previous fix took a demoted member that has not restarted for a witness of each swap. In the joint configuration, the surviving voter and the new member are a quorum without it. The model had made it a holder of that entry.
- **Fix.** One of two voters also waits for the catalog, and for a successor, while a learner is silent or suspect. The declared voter knows of that learner, because the append of the joint configuration carries that commit.
  The rule also covers a group that grows from two voters after a forced recovery.
- **A first version** waited beside any learner. After a power loss, a departing voter that was cut off from the catalog then stopped its group, which `TestGroupServesAfterAPowerLossAtTheEndOfAReplacement` showed.
- **Model.** `TestNoOldConfigurationLosesAWrite` now has the swap without the demoted member. It fails without the fix, and finds no loss in 10,737,747 states with it (simulated, exhaustive).
- **Test.** `TestDeclarationDuringASwapLeavesNoQuorumForACopy` fails without the fix.
- **Cost.** While a group has two voters and a silent or suspect learner, a restart of a voter needs the catalog, even if the demoted member answers.
  If a voter is also being replaced, the group waits for the silent learner or its declaration, although the catalog and all three members run. After a forced recovery, a member that is still down counts as such a learner.
  Release 0.3.0 served after 0.2 s in both cases (measured). A `node replace` of the learner does not end the wait.
- **What stays.** The [sole voter of a forced recovery](forced-survivor-copy-leads-alone.md) has no such rule.
