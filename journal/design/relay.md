# Go clients behind gateways

## Problem

A client sent each operation once, and the gateway's engine owned the session. Every lost connection, including an idle
one that both ends had closed, made the unanswered writes unknown. A client had to be told one gateway's address. Under
overload the gateway decoded and refused operations one by one, and the queue moved into the sockets.

## The client owns the session

The gateway forwards the session, sequence and watermark unchanged, so the client can send the same operation through
another gateway or through its own engine. The price is that a group knows every client's session, as with direct clients.
Leasing blocks of the gateway's sequences would keep the groups' tables small, but nobody could advance that session's
watermark after the gateway had gone. It was not built.

Operations go only to a gateway that has answered on that connection. So a gateway that is down makes no outcome
unknown, and probing a better one risks nothing. Silence is counted in 20 ms checks and not in elapsed time, so a client
that was itself paused does not abandon a healthy gateway.

Measured with 400 default clients, four gateways, TLS and 30,000 gets and increments a second, on a shared machine whose
generator was late (one run): SIGTERM, SIGKILL and SIGSTOP of one gateway each failed nothing, and the check passed.
The worst p99 of 100 ms was 212, 171 and 326 ms, against 36 ms in a period before the faults. In the simulation, where nothing else
runs, every operation takes under 250 ms in all four cases, a power loss included.

## Which path

A leader's cost follows its number of senders, which no client knows. So catalog nodes count the clients that ask for the
gateways. A rule on the client's own rate alone would send every command-line call and every small deployment through a
gateway, for no gain. The limits (128 clients, 32 groups, 1,000 operations/s a group) are estimates from the costs in
[client-connections.md](client-connections.md) and [fleet.md](../measurements/fleet.md), and were not tuned. One check, on two groups
with TLS at 80,000 operations/s (measured, two alternating runs, shared machine):

| Clients | Direct: p50; p99, ms | Default, which chose the gateway |
| --- | --- | --- |
| 200 | 17 and 15; 37 and 36 | 7 and 6; 41 and 20 |
| 1,000 | 29 and 40; 126 and 668 | 20 and 14; 86 and 55 |

The list of gateways is soft state. Each gateway registers with every catalog node, so it needs no leader, no log entry
and no expiry command, and a restarted node is current after half a second.

## Overload

The gateway refuses a whole request without decoding it. Failing those operations at once would be simplest, but a burst
of asynchronous calls would then fail only because the client had chosen a gateway. So the client limits its calls in flight, and
resends. A call fails after waiting for half its timeout; from then on after a sixteenth, so no backlog outlasts the overload.

| Change | Effect; shared machine, one run each, one overloaded gateway core |
| --- | --- |
| Refuse at submission while shedding, and find calls in a ring instead of a map | The generator's lag fell from 475 to 16 ms, and its CPU from 3.2 to 2.7 cores. Not measured apart |
| Read all calls of a reply in one short loop first, to overlap cache misses | No gain in two alternating pairs of runs; removed before any commit |
| Two runtime processors on the gateway's one core | Worse: 150,000/s against 240,000/s |

A gateway with an empty route cache failed most operations of its first two seconds at 50,000 routes, because lookups are
rate-limited. It now reads the table before it is ready and before it registers.

## Against the targets

Measured on an otherwise idle 32-core machine with the commands in `docs/client.md`, three alternating runs of each
commit. Each gateway first had 2 s of light load.

| Target | Before (ebac12e) | After (d048728) | |
| --- | --- | --- | --- |
| A clean 400,000/s on one core | 0 to 184,000/s succeed | None fail in two runs, p99 60 to 134 ms; 65,359 fail in the third, whose host took CPU time away | Missed |
| Three times that on four | 0 to 136,000/s | 1,095,000, 996,000 and 581,000/s | Missed |
| 90% of the peak at five times the capacity | 0 | At 3 million/s: 432,000, 433,000 and 411,000/s, which is 87, 84 and 96% of the best second | Missed narrowly |
| Clean 1 s after the overload | No | Yes, in all three | Met |
| Peak memory, one core | 931 to 1,013 MiB | 156 to 164 MiB | |

The core is nearly saturated at 400,000/s, and profiles on a shared machine put about half of its time in cache misses on
calls. The largest stage is then the network, 25 ms on loopback. Probably a saturated Go process with one processor polls
its sockets only every 10 ms, and an operation passes them twice. That delay also enlarges the set of calls in flight, and
so the misses. A loop that reads, routes and writes without the runtime's poller is the untried next step. The run on four
cores does not separate the gateway from the four one-core groups behind it.

## Lingers

Both ends used to wait a fixed 2 ms while other operations were unanswered, and the client passed every frame through
its executor. Now a lone operation leaves on the caller's goroutine, results run on the connection's goroutine, and the
linger is a fifth of the latency, or nothing below 1.5 ms. On 200 groups, a fifth instead of an eighth saved 2.3 of 41
gateway cores and cost 0.6 ms (measured, one run).

With 100 clients on a gateway's machine, the limit of 3 ms made frames most of the cost: in one machine's share of the sale, sending, receiving and the scheduler took about 60% of the gateway's CPU time, and half of the clients'.
So an engine with over six busy connections raises the limit by 0.5 ms for each, up to 10 ms, and tells its clients. A reply ends a client's long linger, which saves a timer, a wakeup and TCP's separate acknowledgement.
The operations of two-phase commits keep the short one at the client.

Measured on a shared machine, alternating: 64 clients, five engines, 171,000 operations/s, and each node's frames delayed by 6 ms. A neighbor disturbed the second pair.

| | Before | After |
| --- | --- | --- |
| TCP segments/s, thousands | 39; 21; 42 | 25; 22; 27 |
| The gateway's CPU time for an operation, µs | 6.6; 5.4; 6.6 | 5.8; 5.6; 5.1 |
| The load generator's | 8.4; 7.3; 8.1 | 7.7; 7.6; 6.7 |
| Median latency, ms | 36; 72; 34 | 39; 46; 36 |

**What failed.** At first the client had no notice, and lingered for up to 10 ms unless a reply came. Its bunched requests caused bunched replies, so two clients also lingered long. Counting only the connections of
the last flush made the limit oscillate. Both showed in `TestOnlyAGatewayWithManyBusyClientsLingersLong`.

## 2,000 clients that know only the catalog

On their first run on 200 groups, these clients served almost nothing: the leaders admitted 4,000 operations/s of 2 million, while the storage
machines used 80 cores and the catalog answered up to 4,200 lookups a second (measured, one run). The clients' own results were lost, so the cause is
inferred. All had started together, the first list of gateways took over 150 ms, and each went direct: 200 handshakes, and 49 pages of routes.
When the load ended, the leaders handed over 352 times, because their followers had had probes and they had had no frame.

A client now waits for the catalog's first answer, without which the direct path has no routes either. From 32 groups on it waits 600 ms for a gateway.
The next run, with a sale and one gateway killed, failed 6 of 53 million operations: all of that gateway's clients, while a hot group was overloaded.

In a later sale on 200 groups, with client machines 93% busy, the catalog sent about 500 whole route tables within ten seconds (measured). Probably that many clients had found three gateways silent for 600 ms, and gone direct (inferred).
So a client that has used a gateway waits 600 ms for each listed one, up to four: `TestClientOfALargeClusterOutwaitsASilenceOfSeveralGateways`. If all gateways hang at once, its operations pause for 2.6 s instead of 0.8.
Never going direct while a gateway is listed was rejected, because a client that is cut off only from the gateways would then fail for good.

If every gateway of such a cluster refuses connections, its clients still go direct. That has not been run.
