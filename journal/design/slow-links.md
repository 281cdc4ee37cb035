# Groups whose replicas are far apart

## Problem

A fault test added 40 ms to the round trips of one group at 80,000 operations/s, a sixth of its capacity. 60% of the operations
then failed (measured). Steady links of 30 ms did the same. Four things each took distance for overload:

| Part | Mistake |
| --- | --- |
| [Admission](admission.md) | Its base latency was a minimum that rose only with a nearly empty queue, so the limit fell towards 160 operations in flight |
| The log | One round was in flight, so a request took one to two round trips, and the second looked like queueing |
| The scheduler | What the network holds is unserved work: 60 ms at half the capacity exceed its 25 ms of backlog |
| The client | Refusals return at once and results after a round trip, so its in-flight limit fell to 1 in milliseconds and regrew for half a second |

## Telling distance from queueing

| Option | Result |
| --- | --- |
| A higher floor of the limit | It confirmed the cause. A slow node would queue for seconds. Not kept |
| A minimum of latencies over a window, with periodic drains, as in BBR | Each change of the delay costs several round trips of shedding before it shows. Not built |
| The kernel's round trip of the socket | It excludes scheduling, but also every proxy and tunnel. Not built |
| Subtracting the process's CPU time from a round trip | Batching keeps a leader's core 85% busy at any load, so it would throttle itself. Not built |
| **The shortest heartbeat round trip to a quorum, over the last two ticks** | Chosen. Heartbeats have their own connection and wait for no sync |

The risk was feedback: a saturated core delays heartbeats, which would raise the limit, which would lengthen the delay. On a saturated
single-core leader of a busy host the minimum was 0.5 to 6 ms, and once 10 ms, in 50 ticks (measured). So a delay under 10 ms counts as none, and a fast
network runs exactly the old code. With all three replicas saturating one core, 1 of 25 samples was above 0, and in an overload on a starved host 3 of 10, up to 26 ms. A leader that fills a
deep buffer does measure its own queue, and a cap of 150 ms [was not enough](../bugs/replication/saturated-link-counts-as-distance.md).

## What follows from the delay

- **Admission** permits the delay twice, since it is the minimum of round trips that vary. The limits are scaled at once when it changes;
  at a quarter per round trip they would need half a second.
- **Memory** is counted in bytes. At 640 bytes for each unit of cost, a default node could have 22,000 small puts in flight, which is 330,000/s at 60 ms (computed).
- **Rounds** of writes and of reads start 5 ms apart. On a fast network [one in flight](tail-latency.md) stays better.
- **Work counts as served when its round starts.** Without that, a step to 60% on steady links of 60 ms caused a split (simulated).
- **The retry delay** of a shed operation grows by half the delay, and a client regrows its limit in proportion.

## A second split after the first

With 60 ms links, an artificial limit and a step to 1.6 times one group, the targets were split again at 50% of their capacity. Simulated, 15 seeds:

| Build | Seeds with a further split | Seeds with failures |
| --- | --- | --- |
| The first four items above | 9 | 2 |
| A longer wait for fetches before shedding | the same runs exactly | 2 |
| The client spaces its reductions by its own latency | 8 | 0 |
| That, and work counts as served only as the artificial limit pays for it | 7 | 0 |
| Instead of that, the client also regrows faster | 11 | 0 |
| That, and a route below the watermark keeps one second to drain after its handoff has ended | 2 | 0 |
| **The leader's retry delay in place of the client's latency** | 1 | 0 |

The first guess was the wait for fetches. It was wrong here, where the artificial limit did the shedding, but a fetch does take two round trips, so the longer wait stayed.
The client's latency was a wrong signal: a local overload raises it too. A starved leader then refused up to seven transactions for each that it admitted, against under one
with the retry delay (measured, one run each, the first on one core and the second on three).

## Results

Measured on real processes without an artificial limit, through delaying proxies, with data on a tmpfs and no TLS. Other jobs kept the 32 cores at a load of 40 to 85.

Three groups carry 80,000 operations/s on one of them, and its round trips rise to 60 ms for the last 3 s. Every result was checked.

| | Runs | Failed | Changes of routes | Slowest request, ms |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 3 | 30,755 to 52,623 | 1 each | timeout |
| This design | 9 | 0 | 0 | 191 to 272 |
| This design, with the generator 1.7 s late | 1 | 68,263 | 3 | timeout |

A closed loop of puts saturated one group before and after the delay began. The ratio is of the means of the last three seconds of each part, so the host's noise is in it.

| Round trip | Thousands per second, 50,000 in flight | Ratio | With 85,000 in flight, on a busier host |
| --- | --- | --- | --- |
| 30 ms | 618 to 703 | 0.93 to 1.16 | 0.62 to 1.08 |
| 60 ms | 536 to 612 | 0.58 to 0.92 | 0.71 to 1.11 |

At 60 ms, 50,000 in flight cannot exceed about 650,000/s. Release 0.2.0 fell to 5,000/s in the same test (one run).

## Still weak

- A sudden delay shows after 100 to 300 ms, because a load of only writes has one heartbeat a tick. Within 400 ms of a rise of the load, the scheduler takes that for an
  overload, as it does any stall; [later it does not](../bugs/scheduler/delay-after-step-causes-split.md).
- One client engine has 16,384 operations in flight on a route.
