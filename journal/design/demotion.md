# Serving from two good replicas

**Problem.** Every start is [suspect](recovery.md): a replica votes only after both peers have answered it. So with one
replica of three dead, a restart of another stopped the group until the dead one returned, although two good disks were
running. etcd, which trusts its disk, served again after 1.1 s in the same test (measured).

## Options

| Option | Result |
| --- | --- |
| Trust the disk after a restart | Loses acknowledged writes when a disk is rolled back |
| Wait for automatic replacement | Needs a spare, and leaves the whole delay and the copy exposed |
| Demote the silent voter by one configuration entry | Unsafe. In a prototype, 2 of 1,000 seeds committed conflicting entries (simulated) |
| **Demote and promote through a joint configuration** | Chosen |
| **`node declare-lost`** | Chosen for the rest: a second fault before the demotion has committed, such as a power loss that one machine does not survive |

Every commit among two voters is on both, so a restarted voter needs only its peer. The leader demotes a voter that
neither other has heard for five seconds, and promotes it as soon as it answers. The promotion does not wait for the
log to catch up: a lagging voter already helps in an election. A group of five survives this fault anyway, and never demotes.

| Fault of one voter, beside a dead replica | Longest outage in 24 restarts (simulated, `TestEitherVoterRestartsBesideADeadReplica`) |
| --- | --- |
| Killed | 101 ms |
| Power loss | 98 ms |
| Restarted with an empty disk | 43 ms |
| Shut down | 605 ms |

The process restarts at once in this test. A shutdown first waits for a handover.

**The price.** If a voter fails while the third replica is demoted, the group waits for that voter, even if the demoted
replica is back. A model enumerated 454,782 sequences of up to four faults. Only the new rule serves in 39,985, and only the
old one in 20,082. These are counts, not probabilities: restarts are far commoner than the second permanent loss, and
`declare-lost` ends that wait.

## Guards

An exhaustive model found the need for each guard. Its configurations take effect on apply, a disk can roll back to any
earlier log, and a declared node may keep running. Each test was checked to fail without its guard, except the one marked.

| Guard | Without it | Test |
| --- | --- | --- |
| A joint configuration in both directions | A lost write | `TestRollbackDuringAPromotionLosesNoWrite`, `TestRollbackDuringADemotionLosesNoWrite` |
| Replies carry the newest configuration | A lost write | `TestRollbackToBeforeAPromotionLosesNoWrite` |
| The start term exceeds that configuration's term | Two empty voters confirm a deposed leader's read | `recovery/testdata` |
| One of two voters may be empty | No leader, with all three running | `TestEitherVoterRestartsBesideADeadReplica` |
| The demoted replica stays a member | It is removed permanently | `TestDemotedReplicaVotesAgainBeforeItHasCaughtUp` |
| A declaration is not a forced recovery | Two leaders, if the node still runs | `TestDeclarationOfARunningLeaderCausesNoStaleRead` (not checked) |
| A declaration ends at a restart | A lost write | `TestDeclarationEndsAtARestart` |
| It counts as an empty disk | A lost write | `TestDeclarationCountsAsAnEmptyDisk` |
| Its survivors act as the voters | No quorum | `TestSurvivorsOfADeclarationVoteAlthoughOneIsDemoted` |
| It voids the lost node's earlier reply | Some waits never end | `TestDeclarationVoidsTheLostReplicasReply` |

## A replacement during a demotion

The model first had three replicas. It was extended to a fourth, with a demotion and a swap of four configuration entries
in all, one campaign, and one fault a run. It is a model of the rules, not of this code.

| Search | Runs | States, without a violation |
| --- | --- | --- |
| The demoted replica is replaced; a rollback of any one replica, or an empty disk | 5 | 4,865,692 |
| A voter is replaced; the same faults | 5 | 93,154,602 |
| Either replacement, with a declaration | 2 | 12,535,634 |
| Three replicas, with the end of a declaration as implemented | 2 | 2,286,786 |

A swap in one entry, and replies without the configuration, each lose a committed entry in it. The searches with four
replicas start from a demoted group and begin with the swap: an unrestricted one did not finish in eight minutes.
`TestRandomFaultsDuringLastingOutages` and the "lasting outage" fault of the seeded suite run the code itself.

## Wrong guesses

- **That a returned replica is ready once it has caught up.** A rolling restart then stopped the next node before the
  promotion had committed, and the group waited. The seeded suite found it. A demoted replica is now ready only when it
  votes (`TestReturnedReplicaIsSuspectUntilItsGroupCanLoseAnother`).
- **That the rules fit into `Replica`.** They became the packages `membership`, `recovery` and `election`, which do no I/O and
  are tested by scripts. With demotion off, 40 seeds gave the same event traces before and after the move.
