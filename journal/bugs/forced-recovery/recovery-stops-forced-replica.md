# A recovery stopped the replica that a force had kept

- **Found by** seed 538 of `TestRandomForcedRecoveriesOfMembers` (simulated).
- **Trigger.** A node is replaced in group 2 and dies before it erases its replica. The catalog gives it to group 1 as a learner. The catalog is then forced, and so is group 2, from that replica.
- **Symptom.** The recovery ended, and then stopped the only replica of group 2. The group had no leader, and the node's log asked the operator to empty the directory.
- **Cause.** Both groups listed the node, and the plan gave it to the one with the lower ID.
- **Fix.** The node keeps the replica that its heartbeat names, or else a voter.
- **Test.** `TestNodeThatTwoGroupsListKeepsItsReplica`.
