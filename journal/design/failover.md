# Failover: elections without Raft's timer

[Failure detection](failure-detection.md) has since replaced the six ticks of silence, and the lateness of ticks.

## Problem

Writes should resume within 250 ms of a leader's SIGKILL and within 1 s of its going silent, load alone
must cause no election, and a seed must reproduce a run. The Raft library offers one randomized timeout,
drawn from an unseeded source. A timeout short enough for the first goal fails the second.

## Options

| Option | Kill | Silence | Drawback |
| --- | --- | --- | --- |
| Library ticks, timeout 300 to 600 ms | 300 to 600 ms (extrapolated) | the same | not reproducible; misses the kill target |
| Library ticks, timeout 100 to 200 ms | 100 to 200 ms (extrapolated) | the same | a starved process looks dead; idle groups send four times the heartbeats |
| Own detector, then `ForgetLeader` and `Campaign` (chosen) | below | below | the replica also needs its own quorum check and transfer timeout |

## Design

- A closed connection from the leader starts an election at once. A false alarm is harmless, because the
  other voters still ignore pre-votes.
- Silence is six 100 ms ticks. Ticks that a paused or starved process missed do not count, so it does not
  report its peers as silent.
- Voters campaign 15 ms apart by rank. One that has a newer log or has applied far more than a pre-candidate campaigns
  instead of granting. Pre-votes repeat after 20 ms and back off; a real vote waits 60 ms
  and doubles. Both add a multiple of the measured sync time, so 400 ms disks still converge.
- Heartbeats, appends and snapshots use separate connections, and the Raft executor never writes to disk.
- Every frame says whether its sender is suspect or stalled. A leader whose log write takes 1 s or fails,
  or whose state machine makes no progress for 5 s, hands over, but only to a follower that is doing better.
- A leader also hands over if its disk is slow but not stuck; see [A slow disk](#a-slow-disk).

## Results

Simulated (`go test ./internal/consensus/replication -run TestFailoverTime -v`; 50 seeds, groups of 3 and 5, up to
1 ms one way, 0.5 ms sync), from the fault to the next applied write:

| Fault of the leader | Median | Maximum |
| --- | --- | --- |
| SIGKILL | 11 ms | 12 ms |
| Power loss or isolation | 560 ms | 610 ms |
| Sends but does not receive | 744 ms | 801 ms |
| Full disk | 58 ms | 106 ms |
| Stuck disk | 1.06 s | 1.11 s |
| Stuck state machine | 5.06 s | 5.11 s |

Measured on real processes, one pinned core each, on a heavily shared machine: over 20 SIGKILLs at 2,000
operations/s, the next leader was ready 13 ms (median; 7 to 29 ms) after the connection closed, and no
operation failed. Twelve seconds at saturation (2,000,000 operations/s offered) caused no election.

## Wrong guess

The leader first waited eight ticks for its quorum, to tolerate slow followers. A leader that sends but does not receive
suppresses elections until it steps down, so that case took up to 1.05 s (simulated). It now waits six.

## A replaying replica as the new leader

With a leader killed every 2 s at 290,000 puts/s, the gap in writes reached 1 s and 594,832 operations
failed in 50 trials (measured, on a busy machine). The replica restarted in the previous trial was still
replaying its log, for up to 1.5 s, won the election, and served only afterwards.

The first guess was that a suspect's missing vote blocked the election, and the suspect rule was changed
to end at a durable entry instead of an applied one. A test showed that the suspect could already vote,
so that change was dropped. What remains is that a replica with over 32 unapplied entries campaigns last.
With both changes the longest gap was 238 ms, and with this one alone 293 ms; no operation failed in either.

## Where a SIGKILL's gap goes

The median was 69 to 84 ms, but three runs of 50 kills had gaps of 283, 308 and 509 ms. The guess was that the replaying replica
still won some elections. It was right in part. Raft's own log, with times for the kill, the first commit and each client's first
write, showed four causes. The traces ran on three busy cores that the clients shared, at 240,000 to 290,000 puts/s, so their
times are longer than on a quiet machine.

A typical gap: 25 to 70 ms until the sockets close, probably because the kernel frees a killed process's memory first; 5 to 25 ms
for the election; 1 ms for the first commit; 25 to 60 ms until the last client's backlog has its turn.

| Cause | Trace | Fix | Effect of that fix alone |
| --- | --- | --- | --- |
| Before a campaign, Raft reads every unapplied entry, to look for a configuration change. A replaying replica did that on its Raft executor, and meanwhile gave the other survivor no vote | No vote for 370 ms with 300 MB unapplied. Elections took over 130 ms in 6 of 45 trials | That search gets entries without data, from the index in memory (5e639e5) | None of 40 elections took over 103 ms |
| The replaying replica's log is one entry longer, so only it can win | Elected with 142 MiB unapplied | Frames carry the applied index. Such a winner hands over once the other has its log (e68731d) | The other served 4 ms after that election |
| Two pre-candidates grant each other's pre-votes and split the vote | 75 ms more, and the replaying one may win the next round | For three rounds, the better candidate refuses: newer log, then far more applied, then lower ID (e68731d) | No split in 20 simulated seeds with crossing requests |
| The restarted replica's log is still incomplete at the next kill, so the new leader cannot commit | First commit 210 ms after the election | For up to 1 s, a follower completes its log before it replays. It has no catch-up limit while commits wait for it (5e639e5) | Log complete 115 to 275 ms after joining, before 215 to 490 ms (20 trials each) |

On a quiet machine, three runs of 50 kills each, old and then new (measured):

| Commit | Median | Longest gap of each run |
| --- | --- | --- |
| afe528d | 64 to 71 ms | 205, 429 and 477 ms |
| f13b8de | 71 to 82 ms | 129, 176 and 178 ms |

The median is about 10 ms higher. That was not traced; other packages changed between the two commits too.

**Wrong guess:** that the replica which gave no vote was starved by the garbage collector or the Go scheduler. A flight recorder that
was to save a trace whenever the campaign timer ran 25 ms late never fired: the timer was on time, and the campaign itself was slow.

Not built: a silence timeout that shrinks under load, which would turn a leader's pauses into elections; and more frequent checkpoints,
which would shorten the replay at the expense of C. So if both survivors are replaying, the group still waits for one of them.

## A slow disk

Raft applies an entry only once it is on the leader's own disk, so a slow leader delays every write although its followers could commit.
The leader hands over once its syncs average over a threshold and a follower's log is ahead of its own, in more ticks than not.

Simulated (`go test ./internal/consensus/replication -run TestOnlyAPersistentlySlowDisk -v`, with the two constants edited; three seeds each).
Each cell gives the writes of 1,000 in 10 s that took over 30 ms or were refused, and the transfers:

| Syncs | No handover | 40 ms, 10 ticks (chosen) | 40 ms, 3 ticks | 10 ms, 10 ticks | 10 ms, 3 ticks |
| --- | --- | --- | --- | --- | --- |
| Leader at 30 ms | 1,000; 0 | 1,000; 0 | 1,000; 0 | 109; 1 | 39; 1 |
| Leader at 60 ms | 1,000; 0 | 149; 1 | 79; 1 | 109; 1 | 39; 1 |
| Leader at 150 ms | 1,000; 0 | 139; 1 | 69; 1 | 109; 1 | 39; 1 |
| All at 150 ms | 1,000; 0 | 1,000; 0 | 1,000; 0 | 1,000; 0 | 1,000; 0 |
| Each in turn at 150 ms, for 600 ms | 232; 0 | 232; 0 | 232; 0 | 232; 0 | 273 to 312; 7 to 8 |

Lowering both constants makes leadership follow short bursts, and is worse than no handover there. Lowering only one is better in
this model, by 0.3 to 0.7 s once, or for a disk between 10 and 40 ms. The model has no jitter, though, and each transfer discards the
scheduler's evidence for the group. Neither variant has run on real disks under load, so the conservative pair stays.

## A slow network, and a leader that clients cannot reach

A leader whose machine lost 20% of its packets or delayed them by 150 ms kept leading, at a p99 of 1.4 s or a p50 of 420 ms, and so did one
that no client reached. Its own round trips do not show whether another replica would do better: all links may be slow.

Heartbeats now echo a timestamp. Once a quorum's round trips average 50 ms, the leader asks its followers to query each other, and hands over
if one reaches a quorum three times faster for 1.5 s. Clients ask followers only to find the leader, so a leader without
clients beside a follower with a steady stream of them is cut off. Either way it then avoids leading for a minute, twice as long after each repeat, so that
balancing does not undo the move. Simulated, ten seeds each (`go test ./internal/consensus/replication -run WorseLinks -v`):

| Fault | Moves in 20 s | Slowest |
| --- | --- | --- |
| The leader delays by 150 ms | 1 | 3.1 s |
| It loses 20%, as TCP's retransmission delays; or each of its tasks waits 12 ms | 1 | 7.3 s |
| It runs for 10 of each 210 ms | 1 | 5 s |
| It delays by 20 ms; it pauses for 400 ms every 3 s; a follower delays by 150 ms; all by 60 ms; all lose 1%; all are throttled | 0 | |

**Wrong guess:** that round trips show every slow machine. A real process that ran for 10 of each 210 ms kept leading in three trials of nine seconds, at a p99 of
200 ms: it completed each round trip between two pauses. The lateness of its ticks now counts too, and it handed over after 4.9 and 4.7 s. In a third trial it
stayed, because both others had just handed over themselves (under the rule of the next section, the second would stay too). Nine nodes on three cores, offered three times what they served for 13 s, made no transfer
before that change (measured on a shared machine, one run each). Pauses that leave the ticks under 50 ms late are not detected.

Not built: followers that always probe each other, which would add frames to every healthy group; and trying a handover without a comparison, which would rotate
the leader of a group with slow links forever.

**Three things went wrong on the way,** all under a delay that follows the leadership, as an overload would.

- Elections did not converge: a hundred terms in ten seconds. Each winner's first message arrived after the voters' 60 ms timeout, and each victory reset the winner's backoff.
  It now resets at the first commit. Without that, five voters whose leader delays by 250 ms elected nobody in 20 s.
- A chosen successor was deposed in the same way, and the impaired winner handed over again. Voters now wait 240 ms for a successor.
- The impairment was a flag of every frame, so a delayed append overwrote it, and the new leader handed back. It now travels only on the control connection.

## A catalog leader under overload

In a storm on 200 groups the catalog's term rose from 4 to 15 in 30 s (measured, one run). The leader's executor ran up to 5.7 s behind, its memory grew by 100 MB/s,
and its heartbeats stopped. Two mechanisms made that last.

- **Retries.** Nodes gave up an attempt after 250 ms, and a follower sent them back to the leader. With a queue delay above that, the leader got every report
  several times, and every reply was discarded. Reports and registrations now keep an attempt open while they ask the others (`rpc.CallGroupHedged`). Of the calls
  of 200 processes to a leader that can serve 5,000 in 10 s, 123 succeeded before and 4,936 do now (simulated, `TestHedgedCallsKeepTheThroughputOfASlowLeader`).
- **The handover above** caused five of the changes, because the load followed the leadership. A leader with slow links now stays while another voter avoids
  leading for the same reason (`TestSlownessThatFollowsTheLeadershipCausesOneTransfer`). No storage group handed over in that run.

## A rebuild starts again after a change of leader

A snapshot is a stream of the sender's own checkpoint, and replicas checkpoint at different indexes, so a new leader cannot continue
it. A deposed sender that still runs could, but only the leader keeps its log for a rebuild: the new leader would usually have
truncated the entries that follow the snapshot. All replicas would have to keep them. That is not built. A new term of the same
leader, which every restart of a follower causes, does not interrupt the stream.

## Frames per commit

Raft sends each follower a second, empty append when the commit index advances, and gets a second
response: 8 frames a commit among three. Followers serve no reads, so they can learn of a commit late.

| The commit index travels | Frames for 50 commits about 19 ms apart, with heartbeats (simulated) |
| --- | --- |
| With the next entry, or alone after at most 10 ms | 436 |
| **With the next entry or heartbeat** | **236** |

The first commit of a term and a configuration are still announced at once, because restarted and demoted
replicas wait for them. An empty append to a follower that has not acknowledged everything is Raft's check
for lost entries, and goes out with the next tick. An idle group sends 40 frames/s and never syncs
(`TestFramesAndSyncsPerCommit`).

A further experiment held the appends to one follower for 20 ms, and merged them. Ten groups with TLS ran on twelve cores of a shared
machine, three alternating runs each (measured; the 50/s runs of the second row also had some unrelated changes).

| Cores of the cluster; p99 in ms | 50 puts/s a group | 150 puts/s a group |
| --- | --- | --- |
| Commit index after 10 ms | 2.2 to 2.5; 8 to 12 | 3.9 to 4.7; 6 to 11 |
| **With the next entry or heartbeat** | **1.5 to 1.7**; 9 to 21 | 4.2; 9 to 12 |
| The same, and a delayed second follower | 1.8 to 1.9; 9 to 26 | 2.9 to 3.9; 10 to 11 |

So the choice saves CPU at low rates only. The delayed follower saves about a sixth at the higher rate, and was not kept: a commit then waits for both the leader
and one given follower, not for the fastest two of three. One shared disk hides that. A prototype without a store lost 5 ms of p99 to it on 200 groups (one
run), and there the p99 has less margin than the CPU.
