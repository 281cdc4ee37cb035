# history-live-majority-waits

A model that checked histories reproduced three cases in which a group with two running, intact replicas serves nothing. One is narrowed, and all three stay open.

A replica cannot tell its own disk from an old copy. So a wait is necessary if the two running replicas have the same disks and
messages in a second history, with one rolled-back disk, in which serving loses an acknowledged write. The arguments are by hand. A and B run, and C is absent.

| Case | The second history |
| --- | --- |
| C fails, and B restarts before C is demoted | After B's last message to A, B and C elect a leader and commit a write. B is then restored to its disk from before that |
| All lose power, and C does not return | B and C committed the last write, and B is restored |
| C is demoted, B fails, and C returns (so A and C run) | None, if the rule were only that A and C may take over. But then A and C could commit without B's knowledge, and a restored A with B would look like a restart of A beside a dead C. Those two must serve, which is the purpose of the demotion. A group can have one of the two rules, and restarts are the commoner fault |
| A catalog of five has one member down and two restarted, or two down and one restarted | Those three committed a write, and the restarted ones are restored |

**The unnecessary part.** The first case lasted 5 s after every failure. That delay keeps the vote of a replica that is only cut off or paused, and can help
at once on its return. A process that has ended is suspect at its next start and needs both other voters anyway, so its vote helps nobody while it is down. A leader now demotes a voter after
half a second of silence if its host refuses connections. Safety does not depend on when a demotion starts: [the model](demotion.md) allows it at any time.

My first version passed in simulation and not in the reproduction, which kills a replica just after its start: the follower still reported it as heard. A replica now
dials a peer that it reports again as soon as that connection closes.

That made `TestFollowerThatCommitsWaitForHasNoCatchUpLimit` fail, and showed a wrong guess: the early demotion is not free. A promotion took up to three ticks, and a
voter that failed in that time stopped the group, now after every restart. The leader therefore takes each step of a promotion at once, which takes under 25 ms in
simulation (`TestRestartedReplicaVotesWithinMilliseconds`).

**Not attempted.** `declare-lost` still does not help in the moment at which a replacement swaps a voter of a group that has only two.

**Tests.** `TestVoterRestartsASecondAfterAnotherProcessHasEnded` fails without the change. `TestTwoIntactReplicasServe` has the three cases as expected failures.
The original reproduction still fails in its second and third case. `node declare-lost` ends each wait.

**Cost.** A restart that takes over half a second now costs four configuration entries, and the replica votes two syncs later. A firewall that rejects connections
looks like an ended process.
