# declare-lost-during-two-voter-swap

A limit that the guarantees stated; a model reproduced it in simulation. A voter is replaced while the third member is demoted, and one of the two voters is lost during the
swap. The group had no leader, also after `declare-lost`.

**Cause.** The survivors of a declaration acted as the voters only in a configuration of three members. This one has four, and its outgoing half needs both voters. A first test
replaced the demoted member instead, which leaves three, and showed no bug.

**Fix.** The surviving outgoing voter acts for both. It is in every quorum of the preceding configuration, and the incoming half is unchanged.

**Tests.** `TestQuorumsIntersectUnderEveryDeclaration` takes the 544 configurations that a leader can plan with five replica IDs, and each member as the lost one. The survivors are
always a quorum, and all quorums of consecutive configurations intersect, whoever has been told. It and `TestDeclarationEndsTheWaitDuringASwapOfTwoVoters` fail without the fix.

**Cost.** None known. The survivors must still be a majority of the incoming voters.
