# A force-recovered source served its old copy, and could still cancel an acquired move

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** While the catalog or the target was down, the source answered with a value that the target had overwritten. If the target reported but got no
  directive, the move was both released and cancelled.
- **Cause.** The group trusted an ownership that might lack a Release. The [earlier fix](forced-source-cancels-acquired-move.md) took 1.5 s without a report of Acquire as proof of none.
- **Fix.** From cluster version 3, the ownership stores the term in which the group last agreed with the catalog. In a term that a forced recovery has raised beyond that,
  the leader serves nothing and reports no Cancel. The entry that stores the term marks each span that moves away. A marked span is not served, and its Cancel is not
  reported, until it is released or the target reports its Abort. The catalog confirms its term before it lists a group's routes.
- **Rejected.** A report of Prepare is no proof, because an Acquire may be in the target's log. Releasing every such span at once leaves it without an owner if the
  lost entry was a Cancel. A flag in memory would make the group need the catalog after every election.
- **What the model added.** The first version marked only the spans that the group knew to move. No route update brings a superseded handoff to its source, so that span was served twice.
- **Tests.** `TestForcedSourceServesNoKeyThatItMayHaveReleased` and `TestForcedSourceKeepsAMoveWhoseTargetGetsNoDirective` fail without the fix.
  `TestForcedSourceServesAgainIfItsTargetHasAborted`, `TestForcedGroupNeedsTheCatalogOnlyOnce`. The model `TestForcedRecoveryLosesNothingThatAnotherGroupStores` now
  withholds reports, cancels at random, and checks each step for two owners.
- **Cost.** A forced group needs the catalog before it serves, and the source of a lost import that was cut meanwhile. A marked span is unavailable while its target is down or
  cannot reach the source. A group that was forced under release 0.1.0 pauses for one report when the cluster version rises.
- **Limits.** Below cluster version 3 the earlier estimate remains. A survivor that had not applied that version serves until its first directive.
