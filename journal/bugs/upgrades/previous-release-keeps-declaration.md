# A declaration lost writes in a group with replicas of release 0.1.0 (partly open)

- **Found by** a model that read the guarantees, which stated it as a limit. Shown in the simulation.
- **Symptom.** `node declare-lost` reached some survivors, the declared node was a voter again, and one disk fault then lost acknowledged writes.
- **Causes.** A replica of release 0.1.0 [never revokes a declaration](../replication/voting-stale-declaration-loses-writes.md). It also votes without checking the candidate's,
  so a stale declaration of an upgraded replica sufficed too, in groups of three and [of five](../replication/one-of-five-keeps-declaration.md).
- **Fix.** That release takes no part in a declaration. The command sends it none. A replica accepts none while it hears a member of that release, and one that
  has a declaration exchanges no votes with it. The command and the reason of the wait name a node to upgrade. An upgrade is a restart, which ends any earlier declaration.
- **Failed attempt.** With those rules alone, 1 of 1,000 seeds still lost a write. A suspect began a pre-vote under a declaration, revoked that when the declared node answered,
  and then counted the responses. A candidate now counts a vote only while it may still vote for itself. Half of the seeds of the test of five force that order.
- **Cost.** If a machine is lost during the upgrade and its group waits, the operator must upgrade the survivors first. For a group that has a leader, the command
  does not wait until the replicas of release 0.1.0 have demoted the lost voter.
- **Open.** The command of release 0.1.0 still gives a replica of that release a declaration, which lasts until its restart. If the other survivor runs
  that release too, they commit without any code of this build. The returned voter could wait for the demoted member whenever its peer restarts, but two good replicas
  would then not serve, nor be upgraded. An upgraded demoted replica could refuse its vote, but it may not know of its demotion. It would need a fresh reply before each
  vote, which delays every handover of a rolling upgrade. Neither was built.
- **Tests.** `TestVoterOfThePreviousReleaseElectsNobodyUnderAStaleDeclaration` and `TestDeclarationBesideTwoReplicasOfThePreviousReleaseLosesNoWrite` each lost writes in 48 of 48
  seeds without the fix (simulated: this build stands for that release, without the flags). `TestDeclarationWaitsForTheUpgradeOfEachSurvivor`, and
  `TestDeclarationReachesOnlyUpgradedSurvivors` with real processes of both builds. `TestDeclarationThatThePreviousReleaseHasKeptLosesNoWrite` is an expected failure.
