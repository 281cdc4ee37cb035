# What a gateway's CPU goes to

**Problem.** At 8 million operations/s on 200 groups, the gateways used 62 cores and 6.1% of the operations failed. At 2 million/s they
used 39 cores, against the floor's 30 ([fan-in.md](../design/fan-in.md)). All figures are measured, with TLS, on virtual machines whose speed varied by
up to a factor of three within a minute. So single runs show only large differences.

## Frames cost more than operations

One gateway with 100 clients and 40,000 routes on 16 groups; 4 s of each setting, on each of two machines.

| Operations/s | Setting | Gateway cores | p50, ms |
| --- | --- | --- | --- |
| 100,000 | Default: four processors and engines | 2.2; 2.3 | 12; 13 |
| 300,000 | Default | 2.6; 2.7 | 17; 18 |
| 400,000 | Default | 2.8; 2.8 | 23; 22 |
| 100,000 | Two engines | 2.2; 2.2 | 12; 13 |
| 100,000 | One engine | 1.9; 1.9 | 14; 16 |
| 100,000 | Engines take their inbox once a millisecond | 1.9; 2.2 | 14; 15 |
| 100,000 | Two processors | 1.7; 1.8 | 12; 13 |
| 100,000 | One processor | 1.0; 1.0 | 19; 21 |

A further operation costs about 2 µs. The rest is the frames of the clients, about 40,000 a second each way, at 12 µs on one processor and 20 on four.
The profile is flat: no function of the kernel or of TLS has over 1.5%, apart from the 14% that switch and wake threads.

**Wrong guess:** that wake-ups were the cost, and that a loop which polls once a millisecond would halve it. The gateway switched threads only 12,000
times a second, and one processor, which hardly switches, still paid 12 µs a frame. That loop was not built. None of the settings above was kept: each buys CPU with latency.

## Changes

| Change | Why | Its own gain |
| --- | --- | --- |
| The route index survives a change | Each change discarded it. At 8 million/s there were up to 490 a second, so each engine alternated between 6,250 slow searches and a rebuild | Not timed; found by reading |
| Searches of 32 calls advance together, and every response is prefetched, not only a task's first 32. Calls are created on the engine's core, and a node's frame reaches each engine in one piece | Over half of a saturated core's profile was in functions that wait for cache misses | Within the noise of `BenchmarkForward`: 0.9 to 2.2 µs before, 1.3 to 2.2 after. Finding a call fell from 8% of the profile to 3% with its prefetch |
| Huge pages | Page faults were 5% of a saturated core | Not timed alone |

With these, and with the scheduler's [cost of a move](move-cost.md), the gateways used 48 cores at 8 million/s, on other machines (one run).
At 2 million/s they still use 39, because frames decide there.

**One core.** A clean 400,000/s was not reached. On a shared machine with two groups, each of four runs of `benchmarks/gateway.yaml` had a
second at that rate whose p99 was the timeout. The comparison on a quiet machine, and the one on four cores, was not run.

**Tried and not released.** A route's in-flight limit grows by one for each success. So one refusal leaves a quiet route with a queue for about
an hour, and each of its calls allocates a flow. Forgetting the limit 500 ms after the last refusal passed the tests, but
showed no gain above the noise in two alternating runs, and was too late for the release.

## Lingers, compared within one run

Earlier comparisons restarted the load for each setting, and the noise hid everything. Here a throwaway build changed the setting every 4 s
under a steady 2 million/s on 200 groups. The range of three periods each:

| Setting | p50, ms | p99, ms | Gateway cores | Storage cores |
| --- | --- | --- | --- | --- |
| **Default** (the linger was 6 ms at the median) | 20.9 to 22.7 | 41 to 50 | 38 to 39 | 127 to 143 |
| A linger of at most 6 ms | 20.8 to 22.0 | 39 to 46 | 39 | 136 to 139 |
| At most 4.5 ms | 20.1 to 22.0 | 42 to 51 | 38 to 39 | 151 to 157 |
| A third of the linger between gateways, not half | 21.4 to 23.6 | 41 to 51 | 38 to 39 | 125 to 129 |
| Up to 4.5 ms between client and gateway, not 3 | 21.1 to 22.7 | 40 to 45 | 36 | 132 to 142 |
| Up to 2 ms there | 20.6 to 21.4 | 40 to 46 | 42 to 43 | 127 to 140 |

At 8 million/s, in two periods of 5 s each, the default had a p50 of 39 to 40 ms and 158 failures. A limit of 14 ms had 45 to 46 ms and 2,321,
and 6 ms between client and gateway had 41 to 42 ms and 20, with 46 cores instead of 50. No setting was better in both latency and CPU, so none changed.

On another fleet, storage nodes with one processor, with two, or with `GOGC=400` used 131 to 144 cores, as the default did (132 to 152).

## The storage machines

One sender and 10,000 operations/s a group, on one machine of eight; one sample of 4 s, in cores.

| | Nodes | Kernel threads and the virtual disk | The network's tunnel | The machine |
| --- | --- | --- | --- | --- |
| Idle | 0.08 | 0.05 | 0.03 | 0.28 |
| Under load | 0.69 | 0.42 | 0.19 | 1.29 |
| The floor, beside the idle nodes | 0.53 and 0.09 | 0.46 | 0.23 | 1.25 |

The syncs are the largest term of both. The nodes' profile has nothing else above 7%. Syncing the second follower less often would save most, but cost the
floor 1 ms of p50 and 5 of p99, which are targets too. It was not built.
