# control-returned-replica-refuses-moved-peer

A model that tested the real programs found it. A replica was down while a peer was rebuilt and moved. Later, with three healthy voters, a restart of the group left it without
a leader, because that replica refused the peer. The fix of [the empty node at a former address](consensus-empty-node-at-former-address.md) had caused it.

**Cause.** A replica records a peer's address and directory only from a query or a reply. The returning one caught up with the leader before it reached the other follower, and two
followers exchange nothing afterwards.

**Fix.** A replica queries each member until that one has admitted its present start. Both then have the other's current record.

**Test.** `TestReplicaThatWasAwayLearnsThatAPeerWasRebuiltAndMoved`, which fails without the fix. The original reproduction passes in both variants.

**Cost.** Up to ten dials a second to a member that has been down since the replica's start. The refusal remains possible if the two cannot reach each other between that
return and the restart; emptying the directory of the replica that was away removes its record.

## Open: `returned-replica-refuses-moved-peer`

That refusal is a bug, because the third replica knows the present holder. `TestGroupRestartsAfterAReplicaHasMissedARebuildAndAMove` is expected to fail.
Admitting the address of the membership was rejected on paper: the holder may have moved again, and an empty node may run there. Passing on the holder with its order needs a new model.
