# A declaration outlived the declared voter's return

**Found by** a model that tested voting on real processes.

**Symptom.** C was demoted, `node declare-lost B` failed, and B returned as a voter. A kept the declaration, and later
committed with C alone. After A's disk was emptied, A and B elected a leader without those writes. The same declaration
could keep A from being elected with B's vote, or stop all membership changes in a group of two voters.

**Cause.** A declaration ended only once its survivors were a quorum, which they never are while B is one of two voters.

**Fix.** The catalog runs the same code.

- A replica revokes a declaration when the declared member answers. A leader that depends on it steps down first.
- A follower revokes it when its leader has none.
- A candidate whose survivors are no quorum gets a vote only from a replica with such a declaration too.

Two flags in the unused `RejectHint` of Raft requests carry this. The log is unchanged. A replica of b066fc9 neither
sends nor reads them, so [mixed builds needed their own fix](../upgrades/previous-release-keeps-declaration.md).

**Test.** `TestOneDiskFaultAfterADeclaredVoterReturnsLosesNoWrite` stops a group of three during a demotion or promotion,
tells any subset of the survivors, lets the declared replica return, and then empties or rolls back one disk. Without the
fix 61 of 600 seeds failed, and with it none of 2,000 (simulated). The condition for being a voter again was tightened
between those runs; the present test also fails without the fix.

**Cost.** If the lost member is one of two voters, the command must reach the other one.

**Not covered.** Two losses needed their own fixes: [a declared replica that never restarted](declared-voter-lacks-configuration.md), and
[a group of five](one-of-five-keeps-declaration.md).

## An empty replica kept the declaration

**Symptom.** During the demotion of C, A restarts and B is emptied, and an operator declares C lost, which `status` does not advise. C returns, but each quorum needs B, which still counted two lost disks
and advised a forced recovery.

**Cause.** B may not simply revoke, because its start term ignores that of C. It has to join again.

**Fix.** Such a replica stops once the declared member answers while there is no leader, and its process reopens it, as after any failure. A restart is safe at any time, so no rule of voting has changed.

**Test.** `TestEmptyReplicaRevokesADeclarationWhenTheMemberReturns`. On real processes, outside a demotion, such a replica reopened and caught up in 1.1 s.

**Cost.** It takes a second, counts as a failure of the replica, and drops the replica's other declarations.

**Check.** A model tester let C return on real processes, in a storage group and in the catalog: intact, empty, from a copy, and repeatedly. B reopened at most once for each return, and no process exited.
Writes were lost only if C was an old copy while A lagged. That is two faulty disks, and loses them without the declaration or the fix too.

**No bug: the advice while C is down.** `status` then advises restoring the disks or a forced recovery. With B empty and C declared lost, two disks are gone, and A may lack acknowledged writes: a force lost 87 in one run,
as it warned. No command ends that wait without a risk. Before the declaration, `status` advises starting C or the same force.
