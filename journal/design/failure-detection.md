# Detecting a silent leader from its traffic

## Problem

A killed leader cost under 70 ms, and one that was paused or cut off 580 to 650 ms (measured): followers waited six ticks of 100 ms. At 400,000 writes/s
that failed up to 5,300 operations. A sale that opened on a paused leader was split after 760 to 970 ms, and a leader that ran a tenth of the time
kept leading for 5 s. The targets are 150, 300 and 500 ms, with no series of elections under noise and no further cost in an idle group.

No rule of voting changes: the detector only decides when a follower forgets its leader. So no model was needed.

## Options

| Option | Why not |
| --- | --- |
| Shorter ticks | An idle group would send five times the frames, and a starved leader would look dead on every network |
| A busy leader promises a message every 20 ms | It needs a field that release 0.2.0 ignores, heartbeats at the end of every burst, and a separate measure of the round trip. Not built |
| Suspect the leader after three usual gaps, without a probe | The end of a burst looks like a failure. Not built |
| **A follower probes after three usual gaps, and suspects after a measured response time** | Chosen. The probe is the existing query, so it works beside release 0.2.0. Steady and idle groups send none |

The timeout is counted in at least four steps, and a late step counts as one. So a host on which all processes stall together elects nobody.

## What each part gained

All figures of this section are simulated (`HOLLOWBROOK_FULL_TESTS=1 go test ./internal/testing/faulttest -v -run 'SilentLeader|SaleThatOpens'`, ten seeds).

| Part | Without it | With it |
| --- | --- | --- |
| The leader's round trip adds to the timeout | A saturated link of 40 ms had a needless election, and 19,700 writes/s | 21,000 to 25,000 writes/s, with the fixes [below](#three-older-faults) |
| Refusals do not count as an answer, for a client | A target that was cut off kept refusing, and so kept its clients for 522 ms | 140 ms |
| Forwarded calls are repeated at a change of leader | They waited for the attempt timeout of 250 or 500 ms (from the code) | A paused source delays its handoff by 110 ms |
| A pre-vote that came just before the timeout is answered at the timeout | 153 ms in the worst of 40 seeds | 140 ms |
| A term may begin overloaded | The trigger needed 300 ms of evidence | 60 ms |

**The scheduler's first windows.** A new leader first receives what clients have held back, which looks like a step. Clients now mark that backlog as counted.
Callers in front of a gateway cannot, so the scheduler also requires 1.5 times the previous load times the gap. That is the only use of an earlier term's
figure, and it can only delay a split.

**Wrong guess:** that three bins of 20 ms above the capacity would show an overload. Clients report their backlog every 20 ms, so single bins dipped, and the
split came after up to 500 ms. Then the search for the last step left too few samples for a cut (309 ms). The newer half of the history now shows the overload, and all but its first window gives the cut.

**Wrong guess:** that twice the response time would end false alarms. Stalls of up to 400 ms that followed the leadership caused up to four elections in 20 s.
A false alarm now counts double, for a minute. The cost is a failover of up to 520 ms during that minute.

## A leader that runs a tenth of the time

With a period from 100 ms on, its followers replace it at the first stall. With a shorter one they cannot, and the lateness of ticks did not show it either:
a tick that follows the previous one by 100 ms stays in phase with a quota of 100 ms. A busy replica now samples its own timers at random intervals, and subtracts its CPU time,
so that saturation is no stall. A fixed interval of 30 ms missed a period of 30 ms.

| Period, ms | 30 | 50 | 80 | 100 | 220 |
| --- | --- | --- | --- | --- | --- |
| Another replica leads after at most, ms (simulated) | 425 | 354 | 320 | 91 | 92 |

At first only the successor abstained from the next handover, and three processes that all stalled at random had up to six elections in 20 s. Now all replicas do.

## Noise

Elections in 20 s, over ten seeds (simulated; `HOLLOWBROOK_FULL_TESTS=1 go test ./internal/consensus/replication -v -run TestNoise`):

| Noise | Elections |
| --- | --- |
| The round trip becomes 60 or 200 ms; each frame takes up to 80 ms; each sync takes 300 ms; the whole host stalls for up to 2 s; any leader stalls for up to 70 ms | 0 |
| Any leader runs a tenth of the time | 1 to 2 |
| Any leader stalls for up to 400 ms; each process stalls for up to 300 ms | 1 to 3 |

A leader that pauses for 400 ms is now replaced, which the earlier design avoided on purpose. Until the pause ends, it looks like one that never will.

**Found on the way.** A reply to a probe travels on another connection than the leader's requests. On a lossy link it arrived after the handover, cleared the
sender's impairment, and the successor handed back.

## Three older faults

Two fault tests passed on their own seeds and failed on many others, before this work too. Any change of timing moved them. All figures are simulated.

| Test | Cause | Before | After that fix |
| --- | --- | --- | --- |
| A sale across a broken link, with round trips of 130 ms | A target's second for its backlog counted from the split, and the handoff used it up. So it was split again at 43% of its capacity. The time now grows by twice the handoff's delay | 7 of 20 seeds failed | 1 of 20 |
| | Only successes raised a client's in-flight limit. Once its backlog was as old as the timeout, every call left with less than a round trip to live, and none succeeded again. A call that times out in that way now raises it too | 1 of 20 | 0 of 24 |
| Saturated links of 40 ms | The echo of a distance probe is truncated to milliseconds, so it never matched. The next heartbeat did, behind the leader's own entries, and their queue counted as distance | 17,000 to 23,800 writes/s; a handover in 12 of 12 seeds | 18,900 to 25,400; 8 of 12 |
| | The leader handed over to a follower whose links were idle. A standing queue is now no evidence of slow links | | 24,500 to 25,400; none |

**Tried:** a ping that does not wait for a round trip. It made the split 130 ms earlier, but doubled the frames of a distant caller, and 4 of 20 seeds still failed.

## On real processes

Measured with `benchmarks/silent/run.py` on a quiet machine, at 400,000 puts/s. Release 0.2.0 had three trials of each case, alternating with three times four of commit 165d62c7.
The [earlier figures](../measurements/earlier-figures.md#silent-faults) have the gaps.

| Case | 0.2.0: new leader, ms; most failures | Now |
| --- | --- | --- |
| Leader paused | 590 to 622; 608,969 | at most 100; 0 |
| Source paused | 530 to 640; 643,665 | at most 99; 106,440 |
| Target paused | 555 to 604; 104,203 | at most 198; 0 |
| Leader runs a tenth of the time | none within 2 s; 501,947 | at most 510; 0 |
| Hot leader paused as a sale of 1,200,000/s opens | split after 855 to 1,066; 1,390,752 | split within 217; 1,064,092 |
| Catalog's leader paused then | split after 890 to 962; 258,308 | split within 276; 392,391 |
| CPU of 13 idle processes, ms/s (one trial in each run) | 109 to 119 | 113 to 128 |

**The gap misses 150 ms in most cases, although the election does not.** In one trace on a busy machine, the client found the new leader 4 ms after its election, and had its first
answers, which were refusals, 20 ms later. So the rest is probably the new leader's first batches on one core, and for a move also its first fetches. That was not profiled.
An idle target is detected only after up to 180 ms, because nothing is expected of it until a client turns to its followers.
The sales had no control without a fault, so it is unknown how many of their failures the fault causes.

Not built: a shorter minimum timeout, which would gain 10 to 20 ms and turn more stalls into elections; and a faster reaction to a leader that sends but receives nothing, which still takes about 750 ms (simulated).

**Tried and removed:** probes every 3 ms from a client with a full batch in flight. The figures above include them. They saved at most 7 ms, and congested a link that was short of packets
(`TestLingerKeepsFramesBelowThePacketLimit`). Probes now also follow the group's latency. That test passed 6 of 10 seeds even without any probe, because a gateway with more frames
in flight than recorded send times measured no round trip, and so ended its linger. It now takes a lower bound, and 16 of 16 pass. A faster growth of the linger was a wrong guess (7 of 10).

## Review

**The noise tests passed only on their ten seeds** (simulated). Over 60, a host that stalls as a whole caused handovers in 16. After two stalls within one tick,
the leader had its deficit before it had heard of its followers'. It now sends heartbeats when it becomes starved, and needs its successor's answer: 3 of 60.
Processes that stall independently had four elections in 3 of 60, because a deficit that ended during the handover set no hold. Starvation is now remembered for a second: at most three.

**From the election to the first results** (measured on a busy machine, by a log of each batch). A client finds the leader after 10 to 25 ms.
Four clients then sent their whole backlogs, 64,000 puts or 10 MB, to a leader that admits 4,000. Its one core read and shed frames for 50 to 75 ms, so its first entries took up to 45 ms,
which lowered its limit. A client now begins with 1,024 calls, or twice its usual number, and doubles that each round trip.

| `isolate-target`; the last two rows alternate, in 8 trials each at 300,000/s | Before | After |
| --- | --- | --- |
| Refusals in the first 100 ms or so, also for `pause-source`, at 400,000/s | 59,000 to 88,000 | 4,000 to 16,000 |
| Gap, median and worst, ms | 280; 371 | 207; 424 |
| Trials with failures | 0 | 1, with 124,011 |

So the slow start shortens the usual gap, but **is not shown to prevent failures**. At 400,000/s a group is at 81% of its capacity, and an importing target served
250,000 to 800,000/s. The traces show two more causes, neither of them fixed: a client halves its limit at each retry delay of a stalled leader, down to 73 calls,
and the generator itself was late by up to 500 ms. A sale of 1,200,000/s on three groups fails operations [without a fault](detours.md#on-real-processes) too.

## A false election and large results

A pipeline of `GET` and `EXPIRE` on a value of 1 MiB once got `ErrResultExpired`, on a starved host whose group had a false election. The results of such a chain exceed
the 4 MiB that a group stores, so only the reply to the attempt that applied has them. The former leader still sends that reply, but the client took its successor's
answer to the resend, if that came first (reproduced in the simulation; the log of the real run does not show the order). A client now ignores an expired result while the
first attempt's connection is open, for at most half of the call's timeout or 10 s. That costs a pointer per call. More stored results would change the log format and
only move the limit. The error remains if the first connection closes or its reply comes later than that.
