# A voter that was declared lost and replaced elected a leader with an old copy of the other

- **Found by** a model that [audited the stated limits](../../design/limits-and-bugs-of-answers.md). The fault model had excluded the case.
- **Trigger.** One of two voters is paused or cut off, declared lost and replaced, and never stops. The other voter later starts from a copy of that time, and reaches it but not the catalog.
  Only one current member has a faulty disk.
- **Symptom.** On real processes, a gateway read the value from before an acknowledged write in 3 of 3 runs, and in none of 3 with the fix. In one of the former, the group still had no leader 40 s after all nodes had returned.
- **Cause.** A suspect [waited for the catalog](restarted-quorum-waits-only-a-second.md) only if most voters were suspect, because a majority of them takes part in each change.
  After a declaration, one voter and the demoted member suffice. The history equals an ordinary restart of one voter, but waiting is right in both.
- **Fix.** One of two voters of a storage group also waits for the catalog, and for a successor, while the demoted member is silent or suspect. No message or stored data changes.
- **Model.** `TestNoOldConfigurationLosesAWrite` now has the swap of a declared voter. Of 10,471,311 states (simulated, exhaustive), it finds 8,640 losses without the fix and none with it.
  Its condition for a needless wait now counts the demoted member too.
- **Rejected on paper.** A confirmation from the other voter. That one has not restarted, so its confirmation can precede its replacement.
- **Tests.** `TestDeclaredVoterThatStillRunsElectsNobodyWithACopyOfTheOther` fails without the fix. `TestOneOfTwoVotersRestartsOnceTheCatalogAnswers` shows the end of the wait.
- **Cost.** While one replica is down, a restart of another stops the group until that one reaches the catalog's leader, or the first answers without having restarted. It was a second before. Restarts in turn of three running replicas need no catalog.
  A start of the first does not end the wait (measured): it could be a copy as well, of a member that has been replaced since.
- **Missed.** A declaration [during the swap](declared-swap-elects-old-copy.md) needs no demoted member.
- **What stays.** The catalog's own two voters have no witness (`TestDeclaredVoterThatStillRunsElectsALeaderWithACopyOfTheOther`). The result is a [restored catalog](../forced-recovery/restored-catalog-reissues-route-version.md), which loses no key.
