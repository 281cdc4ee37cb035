# history-live-majority-waits

A model that checked histories reproduced three cases in which a group with two running, intact replicas serves nothing. One is narrowed, and all three are limits in the guarantees.

A replica cannot tell its own disk from an old copy. So a wait is necessary if the two running replicas have the same disks and
messages in a second history, with one rolled-back disk, in which serving loses an acknowledged write. A and B run, and C is absent.

| Case | The second history |
| --- | --- |
| C fails, and B restarts before C is demoted | After B's last message to A, B and C elect a leader and commit a write. B is then restored to its disk from before that |
| All lose power, and C does not return | B and C committed the last write, and B is restored |
| C is demoted, B fails, and C returns (so A and C run) | None, if the rule were only that A and C may take over. But then A and C could commit without B's knowledge, and a restored A with B would look like a restart of A beside a dead C. Those two must serve, which is the purpose of the demotion. A group can have one of the two rules, and restarts are the commoner fault |
| A catalog of five has one member down and two restarted, or two down and one restarted | Those three committed a write, and the restarted ones are restored |

**The model.** `TestNoWaitOfAnIntactMajorityCanBeRemoved` checks these arguments. It enumerates commits, demotions, promotions, restarts and rollbacks of a minority. A *view* is all
that a running majority knows: its logs, and who has restarted. The production voting rule decides which views serve, and loses no write. Every view in which intact disks wait is
of one of two kinds, so the model found no wait to remove:

| Replicas | Views of intact disks | The same view lacks a write in another history | Serving this one view makes the two voters lose a write, in a view that equals a plain restart |
| --- | --- | --- | --- |
| 3, up to 4 entries (the test has 3) | 4,640 | 1,518 | 456 |
| 5, up to 2 entries | 3,264 | 2,125 | 0 |

The second kind is the case of the demoted replica, so that wait is necessary only given the other promise. The model has no clocks and no witness outside the group.

**The unnecessary part.** The first case lasted 5 s after every failure. That delay keeps the vote of a replica that is only cut off or paused, and can help
at once on its return. A process that has ended is suspect at its next start and needs both other voters anyway, so its vote helps nobody while it is down. A leader now demotes a voter after
half a second of silence if its host refuses connections. Safety does not depend on when a demotion starts: [the model](../../design/demotion.md) allows it at any time.

My first version passed in simulation and not in the reproduction, which kills a replica just after its start: the follower still reported it as heard. A replica now
dials a peer that it reports again as soon as that connection closes.

That made `TestFollowerThatCommitsWaitForHasNoCatchUpLimit` fail, and showed a wrong guess: the early demotion is not free. A promotion took up to three ticks, and a
voter that failed in that time stopped the group, now after every restart. The leader therefore takes each step of a promotion at once, which takes under 25 ms in
simulation (`TestRestartedReplicaVotesWithinMilliseconds`).

**Tests.** `TestVoterRestartsASecondAfterAnotherProcessHasEnded` fails without the change. `TestTwoIntactReplicasWaitUntilTheThirdIsDeclaredLost` has the three cases.
The original reproduction still fails in its second and third case. `node declare-lost` ends each wait.

**Cost.** A restart that takes over half a second now costs four configuration entries, and the replica votes two syncs later. A firewall that rejects connections
looks like an ended process.

## Open: `early-restart-stops-group`

The first case is no limit if only B's process restarts. Its machine's memory is a witness outside the disk: a file on tmpfs could hold the last vote and the last synced entry. A start counter would not
suffice, because a copy from the same run has the same one. That changes the voting rule, and was not built. `TestVoterProcessRestartsBeforeASilentOneIsDemoted` is expected to fail.
