# Fewer frames on 200 groups

All figures are measured on the fleet of [docs/scale.md](../../docs/reference/scale.md), with TLS, at 2 million operations/s, and in one run of 14 s each
unless stated. The four fleets were different machines, and one setting varied by 3 ms of p50 within a fleet. So small differences prove nothing.

## Problem

With `--linger 12ms` and no TLS, p50 was 31 to 38 ms, and the storage machines used 228 cores. Each gateway sent 16,000 frames/s to 200 leaders, six
operations in each. The largest stage, 16 ms, was a queue in the gateway machine's network, and doubling the linger made everything faster. A program
with the same frames and no store, the floor, reached 21 to 23 ms and 155 to 176 cores directly. With a second hop it reached 19 ms and 99 cores.

## Designs

**Where to merge.** A gateway needs several engines to use its cores, and each would send its own frames. So the linger is in a layer below them,
which has one connection to each node. A home gateway is the same layer: it copies sections between connections, and a tag that the node repeats
says where a response goes. Passing the operations through the home's engine was not built. It would decode and route each one twice, and make the home stateful.

**The linger** is two round trips of the network, without the time at the leader, and one between gateways. A queue lengthens the round trip, which
makes frames fewer. On a fast network it is zero, and the engine batches as it does in a Go client.

| Fleet | Design | Linger, ms | p50; p99, ms | Storage cores | Frames/s to leaders |
| --- | --- | --- | --- | --- | --- |
| 1 | The floor: direct; two hops | 20; 6 | 22; 40 and 18; 40 | 164 and 98 | |
| 1 | Direct, two round trips | 15 | 30; 67 | 227 | 259,000 |
| 1 | Direct, three | 18 | 28; 60 | 223 | 224,000 |
| 1 | Two hops, five runs with other small changes | 7 to 8 | 23 to 26; 46 to 57 | 139 to 167 | 30,000 to 52,000 |
| 1 | Two hops, three round trips to leaders | 10 | 25; 50 | 131 | 23,000 |
| 2 | **Two hops**, three runs | 6 to 8 | 25 to 27; 56 to 63 | 134 to 147 | 29,000 to 41,000 |
| 2 | Two thirds of the linger between gateways | 8 | 28; 76 | 128 | 27,000 |
| 2 | One and a half round trips | 5.5 | 26; 62 | 149 | 38,000 |
| 3 | **Two hops**, three runs | 7 to 8 | 23 to 26; 46 to 60 | 129 to 139 | 27,000 to 30,000 |
| 3 | The linger limited to 6.6 ms, two runs | 6.4 | 23 to 24; 51 | 140 | 33,000 |

**Choice.** Two hops, with two round trips. No shorter linger gained anything: it lengthened the round trip instead. On 20 groups with four gateways,
both designs had a p50 of 14 to 15 ms; there each group's frames were full enough, and the gateways went direct by themselves.

## A slow gateway

One gateway machine's packets were delayed by 15 to 30 ms (fleet 2).

| Design | p99 of the best and the median generator machine, ms | Failed |
| --- | --- | --- |
| Two hops, every home used | 90; 94 | 0 |
| **Two hops, a slow home avoided** | **51; 61** | 0 |
| Direct | 1,000; 1,000 | 3.8% |

The last row says nothing about the design: the scheduler made 369 needless moves in that run (see below).

**Wrong guess:** that a home should be avoided from 1.5 times the median round trip. Gateways then disagreed about ordinary machines, and leaders had
several senders: up to 52,000 frames/s, against 30,000 without any avoidance. The limit is now 2.5 times.

The linger between a client and its gateway trades CPU for latency. An eighth of the latency, against a fifth, cost 2 to 3 gateway cores and saved about 1 ms
in its two stages. It is a fifth, and at most 3 ms.

**Substitutes.** On 32 gateways, eight of whose machines lost over 40% to steal, the healthy gateways sent 3,300 to 4,300 frames/s to leaders, where their six groups need 750 (measured). The substitute for an avoided aggregator
was an index into each gateway's own list of usable ones, so one disagreement changed all substitutes. It now comes from rendezvous hashing. With four slow and six borderline gateways, 200 groups have 287 senders instead of 556 (simulated).
That this explains the frames is inferred. The direct path after a silence of 200 ms is another candidate: it also gives a slow leader a sender for each gateway.

Shorter lingers were not tried again. In that run they were 8 to 12 ms on the healthy machines, and so about 12 ms of the 44 that an operation spent between gateway and leader. A machine's median latency followed its steal: 35 ms at none, and 181 at 61%.

## What the runs found

| Finding | Fix | Afterwards |
| --- | --- | --- |
| In a sale of 1 million puts/s, three leaders ran at up to one core and admitted almost nothing for 45 s; 3.8 million puts failed. All three were sources of handoffs | Two causes were found by reading, and neither was reproduced. Each Release, and each repeat of it, sorted the group's sessions: 12 ms for 20,000, now 5 ms and once. Each redirected request encoded its routes again | 551 and 134 failed, in two runs |
| The scheduler took a ramp of the background for an overload, and moved up to 369 cold routes | Work in flight is no longer taken for starvation | No change in two backgrounds |
| In a storm the catalog's leader fell behind repeated reports, and changed ten times; 12% of the hot writes failed | Reports are not repeated to a node that still has them, and cost less | 0.12% failed |
| The check's initial reads split an event before its sale, so a step was none | The scheduler is paused while clients connect | The first split is of the whole event |

**Wrong guess:** that the first finding was a search of the parked operations for each request. A local leader with 1,500 sessions and repeated stalls stayed at 38% of a core.

## Against the targets

| Target | Result at bcfa7b9 |
| --- | --- |
| Background p50 and p99 within 1.15 times the floor's, and clean if it is | **Missed.** 1.34 and 0.75 times the floor before the run; 1.26 and 1.38 times the floor after it, which was clean |
| Storage cores within 1.25 times; gateway cores no more | **Missed.** 1.27 and 1.34 times; 39 against 30 |
| 8 million/s without a failure; no collapse above it | **Missed:** 6.1% failed. The build before failed 1.1% with 68 moves, and this one made 3,802. No collapse at 16 million/s |
| Sales of 300,000 and 1 million/s: none fails, p99 within 1.15 times the background's | None failed at 300,000, and about 600 operations at 1 million. p99 was 1.1 to 1.25 times |
| The sale with faults: none fails, and p99 is back in 2 s | **Met** |
| A step and a conditional ramp: none fails, no second over 250 ms | None failed. **Missed** by one second at 254 ms, and by two at 602 and 848 ms |
| A storm over in 3 s, without a failure | **Missed:** 7 s, and 0.12% |

**What remains.** At 8 million/s a gateway spends 7 µs on an operation, and the floor's 4. About half of it is cache misses on calls and routes, and a sixth
system calls. An idle storage machine used 0.16 cores on fleet 1, for heartbeats and reports. Why the first two seconds of a conditional ramp are slow is not known.

The decision log of the 8 million/s phase shows where its moves came from. 44 groups were sources, and six of them made 1,416 of the moves. The median route
carried 140 cost units a second. The measured capacity of those groups fell while they moved routes: one went from 5,479 to 990 a second within nine seconds. Changes rose from about 60
a second to between 60 and 490, and failures from about 0.4 million a second to over 1 million in the last five. That fits a feedback loop (inferred, not tested): each Release costs its source
time, the lower throughput becomes its capacity, and the lower capacity causes more moves. The test is the same phase with the scheduler paused, alternating on one fleet.
Until 78f67f5, congestion under a surge could not lower the capacity below the load that the group had just served (`TestCongestionUnderASurgeKeepsTheProvenLoad`). That floor is the first thing to try.

[fleet-release.md](../measurements/fleet-release.md) has the later runs.
