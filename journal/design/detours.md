# Partial partitions between clients, gateways and leaders

## Problem

A leader that was cut off from its clients paused them for 1.7 s, one whose replies were lost for 3.7 s, and a gateway that was cut off from the cluster for 2.6 s (measured).
A leader that sent but received nothing took 750 ms (simulated). A client that alone was cut off from a leader got no answer at all. The target is 400 ms, with no failure.

## A client that does not reach its leader

| Option | Why not |
| --- | --- |
| Hand over sooner when followers see clients | It cannot help one client of many, and two clients with different broken links would move the leadership back and forth. A reader could move it at will |
| Go through a gateway | A cluster may have none, and gateways and resolvers have the same problem |
| The follower splices the TCP stream, with TLS from end to end | The identity would need no code, but the follower would proxy for peers that it has not authenticated, and the simulation has no byte streams |
| The follower runs the operations with an engine of its own | They would have the node's role, and a second layer of retries |
| **The follower copies frames to a connection of their own, which begins with the client's identity** | Chosen. Both ends see only what a direct connection can do, so sessions, refusals and unknown outcomes need no new rule |

The leader checks the delegated credential against its own users, including the password's hash, and applies its own grant and rate.
It counts only direct frames as clients, so the older handover still ends a detour that all clients need.

**A slow leader must not cause detours**, because each costs two handshakes. So the client first probes the leader itself. That tells parked calls from a broken link.
The wait is 100 ms plus twice the probe delay, which follows the group's response times. It probes the direct path twice a second, and returns at the first answer.

**Found in review:** the handlers first belonged to the replica. After a rebuild, a new handler would have read a client's next frame as a delegation. They now belong to the process.

## A gateway that reaches no node

Only the gateway can tell that from a group that is down, in which case thousands of clients must not all connect elsewhere. Once every replica of a group is silent,
its engine asks the catalog's nodes. If they are silent too, and no other group has answered, it adds a notice to its answers to pings. A gateway that is cut off from
some groups only, or that still reaches the catalog, is left after 2.5 s as before.

## A leader that receives nothing

Its heartbeats kept its followers loyal until it stepped down. Stepping down sooner would turn each stall of both followers into an election. Instead it omits
its heartbeats while it hears no quorum. The followers then probe it, and a leader that does receive answers. So a false alarm costs one probe.

**Wrong guess:** that this would suffice. In 3 of 20 runs it took 382 to 413 ms: the last heartbeat arrived just after a suspicion, and counted as a false alarm, which
raised the timeout fourfold. Only a reply to a probe now shows a false alarm.

## Figures

The longest request, over ten seeds (simulated; `HOLLOWBROOK_FULL_TESTS=1 go test ./internal/testing/faulttest -v -run 'PartialPartitionOfA|IsolatedGateway'`). None fails.

| Fault | ms |
| --- | --- |
| The leader is cut off from one client or all, in either direction or both | 212 to 232 |
| It receives nothing, or nothing from nodes | 102 to 259 |
| The gateway is cut off | 232 to 252 |

On the hot path, each frame of responses costs a client two stores and an atomic load, and each frame costs a process one atomic load for the faults of scenarios.

## On real processes

All figures are measured with `benchmarks/silent/run.py`. No quiet machine was available: the one for the first table waited for its host's cores for about half as long as it ran.

| Case, at commit "Try one detour at a time" with a handover after three ticks | Trials | Worst gap, ms | Most failures |
| --- | --- | --- | --- |
| `cut-clients`, `cut-replies`, `cut-inbound` at 400,000/s | 12; 9; 9 | 925; 1,075; 409 | 977,716; 1,316,704; 1,299,312 |
| `cut-gateway` at 40,000/s | 6 | 499 | 28,224, in one trial |
| `delay-60` at 80,000/s | 9 | 193 | 0 |
| `sale`, without any fault, at 1,200,000/s | 6 | 497 | 1,885,917 |
| `sale-cut-catalog`, `sale-cut-targets`, split within 78 ms | 3; 3 | 253 | 1,509,959; 1,473,648 |

Some trials failed more operations than followed the fault, so that host could not carry these rates at all. The [earlier figures](../measurements/earlier-figures.md#silent-faults) have lower rates.

**A thousand direct clients** make 2,000 handshakes to probe, and made 4,000 more for their detours, on nodes of one core. 51,000 to 57,000 operations failed.
A client now tries one follower at a time, and a follower with 32 detours makes a leader without clients hand over: 1,700 to 19,500 fail.
A handover after three ticks for any client was a wrong guess: one client's delayed frame then moved the leadership (`TestLocksOfASlowAttemptEndAfterACrash`).
Not built: detours on the probes' connections, with one connection to the leader for all. That would remove the handshakes.

## Faults in scenarios

Proxies between all processes would add a hop to every run, and need a second address for each node. Traffic control needs root. So the target of a fault holds or delays
its own frames, as `isolate` already did. It cannot lose packets, and handshakes pass, so a new connection opens during a partition but carries nothing.
