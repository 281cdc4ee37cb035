# forced-replacements-wait-for-each-other

- **Found by** the model that documented `force-recover`.
- **Symptom.** After a forced recovery from one replica, the first `node replace` ended only once the second had begun. Until then, writes were
  acknowledged from one disk. Simultaneous replacements could select the same spare, and one failed.
- **Cause.** A leader added all new voters in one change, and the catalog ended all replacements of a group together. Each request was planned
  before the other had committed.
- **Fix.** A change that removes no voter leaves silent learners out. That is no new kind of configuration: a forced recovery with two survivors
  also plans two voters. From cluster version 3, the catalog ends the replacements once each departing member has a new voter, and
  unreachable learners stay learners. A request that loses its spare is planned again.
- **Rejected.** Adding the silent learner as the demoted member needs no change to the catalog, but would give it a vote as soon as it answers, without data.
- **Tests.** `TestFirstReplacementAfterAForcedRecoveryEndsAlone` also gives the two voters a power loss, an empty disk, a rollback and a second loss.
  `TestQuorumsIntersectWhileAForcedGroupGrows` enumerates the configurations. `TestSimultaneousReplacementsGetDifferentSpares`.
- **Cost.** Until the third member votes, the loss of the spare stops the group too, and needs another forced recovery.
  Counting the new voters [was wrong for a dead spare](forced-replacement-miscounts-dead-spare.md).
