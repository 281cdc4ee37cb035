# Failover: elections without Raft's timer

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
- Voters campaign 15 ms apart by rank. Pre-votes repeat after 20 ms and back off; a real vote waits 60 ms
  and doubles. Both add a multiple of the measured sync time, so 400 ms disks still converge.
- Heartbeats, appends and snapshots use separate connections, and the Raft executor never writes to disk.
- Every frame says whether its sender is suspect or stalled. A leader whose log write takes 1 s or fails,
  or whose state machine makes no progress for 5 s, hands over, but only to a follower that is doing better.
- A disk that is slow but not stuck used to keep its leader, and with 150 ms syncs every write took over 300 ms
  (simulated). A leader now also hands over after about a second in which its syncs average 40 ms and a follower's log
  is ahead of its own. Equally slow disks cause no transfer.

## Results

Simulated (`go test ./internal/replication -run TestFailoverTime -v`; 50 seeds, groups of 3 and 5, up to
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

Measured over 25 kills at 290,000 puts/s on a busy machine: the gap was 50 to 206 ms, and the election took 5 to 39 ms of
it. The followers saw the connection close at times that varied by 75 ms, probably because the kernel frees a killed
process's memory before it closes the sockets. A restarted replica needed up to 2 s to replay, so with a kill every 2 s a
survivor is often still replaying. That is the likely cause of the longest gaps on a quiet machine (283, 308 and 509 ms in
three runs of 50, with medians of 69 to 84 ms); they were not traced. Untried: a silence timeout that shrinks under load.

## Frames per commit

Raft sends each follower a second, empty append when the commit index advances, and gets a second
response: 8 frames a commit among three. The replica holds that message for up to 10 ms, and under load
the next entry replaces it: 4 frames (`TestFramesAndSyncsPerCommit`). An idle group sends 40 frames/s and
never syncs.
