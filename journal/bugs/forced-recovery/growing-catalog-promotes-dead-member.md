# A growing catalog of five gave a dead member its vote back

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** After a forced recovery, three of five members vote. One stops and is demoted, and then a fourth joins. The next restart of a voter stopped the
  catalog until the dead member returned or was declared lost. No write was lost.
- **Cause.** Every change of the voters included the demoted member, and only a group of three demotes.
- **Fix.** If it would be one of four voters, the demoted member becomes a learner, and votes again once it has caught up. The voters then change exactly as when a demoted
  member is replaced. The catalog takes a learner that is down from the group's report, also if its record has a voter; without that, the replacement did not end.
- **Failed attempt.** Leaving it out of the voters alone removed it from the group for good.
- **Rejected.** Three voters beside a demoted member would be a new kind of configuration, which the rules of declarations do not cover. Not growing would make one
  replacement wait for another again.
- **Cost.** That member must catch up before it votes.
- **Tests.** `TestVoterRestartsAfterAGroupHasGrownBesideADeadMember` and `TestCatalogGrowsWithoutItsDeadMember` fail without the fix.
  `TestQuorumsIntersectWhileAForcedGroupGrows` also enumerates the growth to five, and `TestFaultWhileAGroupGrowsBesideADeadMemberLosesNoWrite` is a seeded search.
