# Judging a leader by its progress

## Problem

Heartbeats are small and read no disk. So a leader kept leading while it [lost large packets](../bugs/replication/leader-dropping-large-packets-stays.md), had
[a slow link under load](../bugs/replication/loaded-leader-keeps-slow-link.md), or [read slowly](../bugs/replication/slow-reads-keep-leader.md). An overload delays the same work on
any leader, and must cause no series of elections.

## Options for late commits

| Option | Result |
| --- | --- |
| Step down after a second without a commit | It takes the followers' slow disks for the leader's fault, and discards a large entry that needs that long on any link. Not built |
| Hand over once, and see whether the delay follows | Equal saturated links would cause an election a minute, and a real second fault would wait for that minute. Kept only as a guard |
| Compare with the leader's own earlier rate | It knows none if the link slowed before the load began. Not built |
| **The followers send each other 256 KiB, and report the time** | Chosen. It shows the rate, full packets, and that they reach each other. It runs only while commits are late |

The leader's oldest uncommitted entry is late if it is 200 ms old, a quorum of followers has synced all that it has received, and one of them would have sent the same backlog in a third of that time.

**Failed attempt.** At first any backlog counted. `TestDisturbanceCausesNoElection` delays every leader's appends by 3 s, and had an election for one entry of a few bytes.
A backlog below 512 bytes travels like a heartbeat, so it is now left to the comparison of round trips.

## A slow link behind admission

That rule missed small writes. With 30,000 puts/s and a link of 30 Mbit/s, admission kept commits below 20 ms and shed three quarters of the load, and the leader stayed (measured).

**Failed attempt:** to compare the latency of the fastest commit of each tick, from 20 ms on. Admission removes exactly that latency, and a probe itself took 7 to 18 ms.

So a leader that sheds, uses under half a core and mostly waits for commits compares rates: it is late if a quorum of followers syncs and sends three times faster. The same case then served
the whole load again after 2 s (measured, one run). At 100 Mbit/s, on cores shared with a second cluster, it did not hand over: probes showed only 55 to 210 Mbit/s there.
**A probe starts on an idle connection, so it understates a fast link,** and a leader's link above about a third of what it shows is not noticed.

## Options for late reads

A follower serves no reads. A probe of its disk would need random uncached blocks from the engine, and a burst long enough to exhaust a throttle's allowance. That was not built.
So a leader hands over once, if its reads wait for 300 ms or fail, or if it applies that slowly behind a follower. A disk that still finishes 2,000 reads/s is [exempt](../bugs/replication/cold-overload-causes-handovers.md).

## One rule for both

A leader is slow after ten more late ticks than timely ones. It then avoids leading for a minute, which doubles at each repeat, and hands over to a voter that does not.
A successor that is slow within 10 s stays while its predecessor avoids leading, unless its oldest work has not changed for 3 s, or its reads keep failing.

## The handover

Raft tells a successor to campaign only once it has the whole log, which needs the broken link. After the usual 400 ms the leader now sends that message anyway.

| Option | Why not |
| --- | --- |
| Step down, and let the followers time out | Appends that are still queued restore the old leader for seconds, and it has the longest log, so it wins again. Not built |
| Hold proposals until the successor has the log | It never does if large packets are lost. Not built |

No rule of voting changes, so no model was needed: the message only starts an election, as Raft's own does. A contract test shows that a follower without a committed entry loses it.
The old leader does not campaign for 3 s, so that the other follower wins if its log is longer.

## Cost

- A handover takes about 2 s from the fault (simulated). Its uncommitted entries are discarded, and their clients repeat them.
- While commits are late, the leader sends a query to each follower at each tick, and each follower's probes take about a tenth of the time on its link.
- Cold reads that overload equal disks of under 2,000 reads/s by 300 ms cause needless handovers: two in a burst of 5 s, or one in 140 s of steady overload, at six times the disks' rate (measured). More can follow when an avoidance ends.
- Four fields of `PeerReport`. Leaders request probes from cluster version 5 on.
