# Recovery: every start is suspect

## Problem

Raft assumes that a disk never forgets. A replica that restarts on an empty or restored disk has
forgotten votes and acknowledgements: it can vote twice in a term, or help to elect a replica that
lacks an acknowledged write. A restored disk looks exactly like a current one.

## Options

| Option | Covers | Cost |
| --- | --- | --- |
| Trust any disk that passes its checksums; give an empty one a new replica ID | empty and damaged disks | a restored disk loses writes silently |
| Abstain until caught up to the leader's commit index | little more | the forgotten acknowledgement may belong to an entry that commits later; a full power loss never ends |
| Treat every start as suspect (chosen) | any loss on a minority of the disks | one new term per restart; a group with one replica gone and another restarted waits, unless it has [demoted](demotion.md) the first |

## The rule

A starting replica queries its peers, with a nonce, and replaces what it may have forgotten with two
upper bounds ([`recovery`](../../internal/consensus/recovery)).

**Term.** It joins in term T+1, where T is the highest reported term, and counts T+1 as voted in. It
needs replies from all voters, or from so many non-suspect voters that the rest, itself included, are
no majority: 2 of 2 peers among three, 3 of 4 among five. Any leader that it acknowledged was elected
by a majority, so that leader's term is at most T.

**Log.** It votes, also for itself, only for a log at least as new as those that *all* other voters
have reported since its start. Any one reply per peer is a valid bound, so it keeps the oldest. A leader
that dies just after the restart can therefore still be replaced; requiring that all be reachable at
the time of the vote would halt the group.

It stops being suspect when it applies an entry of term T+1 or later. A replica that knows of its loss
(empty or damaged log, or a state machine older than the log's first entry) stores an `Incomplete`
mark until then. No suspect votes while a majority has that mark; one of two voters is none.

## Five replicas: two things that three hide

The arguments here are by hand; the tests below check the code.

1. Three replies do not bound the terms that a replica has *voted* in. With stock pre-vote, the silent
   fourth peer can have raised its term any number of times, and hold this replica's forgotten vote for
   T+5. Fix: a replica grants a pre-vote for term t only after storing t-1. No candidate is then more
   than one term ahead of a majority, and T+1 bounds every vote.
2. Three replies do not bound the log either. If the silent peer is the leader, it can commit with the
   forgotten acknowledgement and one that a peer sends after its reply. So three replies suffice to join
   and catch up, but a vote needs all four.

## Cost to the leader

Raft's own reaction to a follower at T+1 is to depose the leader and wait for a timeout. Instead the
suspect ignores lower terms, and its queries ask the leader for T+1. The leader steps down, campaigns at
once without a pre-vote, and holds requests meanwhile. It does so at most every 200 ms, so a crash loop
cannot starve the group. Measured over 20 restarts at 2,000 operations/s on a heavily shared machine:
median 9 ms, 4 to 37 ms, no failed operation.

First idea, dropped: jump to T+2, so that the suspect can vote. That skips a term that no majority has
stored, which breaks the bound of point 1.

## State machine and log out of step

| At start | Action |
| --- | --- |
| State within the log | replay; raise the stored commit index to the applied one |
| State newer than the log (old log, or a crash while installing a snapshot) | restart the log at the state's position |
| State older than the log's first entry | discard the log; `Incomplete` |
| Checksum failure before the last batch, or `EIO` three times | erase the log; `Incomplete` |
| Otherwise | write the last batch again: after a failed `fdatasync`, Linux serves it from pages that it will never write |

## Forced recovery

The chosen replica commits its whole log and a configuration in which only it votes, 65,536 terms
ahead. Members that answered become learners and then voters again. Members that did not are removed
for good, because they may hold different committed entries. It refuses if a reachable member has a newer log.

That sole voter is a majority of its configuration, but not of its group's disks. A copy of its disk, restored in a
partition after the group had grown again, led alone and served stale data (simulated). The configuration is now marked
until it has a second voter, and a restart under that mark needs the replies of all learners. Without a learner, it
needs another forced recovery.

## What the tests found

`go test ./internal/consensus/replication -run TestRandomFaults -seeds 3000` (simulated; 40 faults a seed in groups
of 1, 3 and 5) found no safety violation, and one stall in 7 seeds. A group had shrunk to one voter, which
restarted without knowing that the final configuration entry was committed, and waited for the vote of
the removed replica. I had passed that knowledge on only when a member replied; each campaign now uses it,
and all 3,000 seeds pass.

Removing each guard in turn:

| Guard removed | Fails, among others |
| --- | --- |
| The whole voting rule | `TestRolledBackReplicasDoNotElectReplicaThatLacksWrite` |
| The log bound only | `TestSuspectVotesOnlyForNewestReportedLog` |
| The start term T+1 | `TestReplicaRecoversFromEachKindOfDataLoss` |
| The `Incomplete` majority check | `TestMajorityOfEmptyDisksWaitsForForcedRecovery` |
| Storing t-1 before a pre-vote | `TestPreVoteIsGrantedOnlyWithPreviousTermOnDisk` |
| Holding vote requests until the term is durable | `TestVoteRequestWaitsUntilTermIsDurable` |
| Reading only after an entry of the leader's term | `TestSoleVoterReadsOnlyAfterEntryOfItsTerm` |
| fdatasync | `TestPowerLossOfAllReplicasLosesNothing` |
