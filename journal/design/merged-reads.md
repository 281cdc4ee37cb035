# Merged reads

**Problem.** Each read of a hot key reached its leader, so more gateways added nothing: through four, 1.7 million gets/s of 128 bytes, 29,000 of 32 KiB and 120,000 scans of 60 seats
saturated the leader's core. A client engine also had one backlog for each route, so hot reads failed together with the writes that the leader shed.

**Rule.** A read may share only a request that runs after the read began. A request without a sequence has no attempt whose result the engine would accept, so that is the test. It includes a
request whose attempts were all refused, and excludes one that waits to be sent again after a change of leader.

## Options

| Option | Result |
| --- | --- |
| Join any request in flight, as `singleflight` does | Stale reads. With that change to `mergeRead`, `TestMergedReadsUnderRandomFaults` fails in 20 of 20 seeds |
| Join only what a task has not sent | Not built. A gateway sends after each task, so the requests would still grow with the demand |
| A map of all reads, with one request in flight for each (prototype) | 0.7 µs more for each distinct get. Two readers of a key would each wait two round trips |
| A fixed interval between equal requests | Not built. 1 ms would limit a closed loop of 50 connections to 50,000 reads/s |
| **A table of hashes that detects repetitions, and a hold from eight equal reads in flight** | Chosen. The hold ends after 5 ms, so a slow network or a lock does not double a latency |

The request is a call of the engine itself. If it were that of the first reader, that reader's deadline or departure would end it for all.
A task passes on at most 4 MiB of results: 10,000 readers of 1 MiB would otherwise stop the engine for about a second (estimated).

## Figures

[The page of earlier figures](../measurements/earlier-figures.md#reads) has the rates. They are from a busy host, where the load generator had 9 cores and probably limited the small gets: the gateways used
0.4 to 0.5 of their cores. At 2.0 to 2.3 µs a get, eight gateway cores would end near 4 million gets/s there (extrapolated), so the target of 5 million is not shown.
`mergeRead` is 2.0% of the profile of `BenchmarkForward`, half of whose operations are distinct gets. The times of five alternating runs differed more among themselves than between the builds.

## The engines of one gateway

On separate machines, 25,000 gets/s of 16 values of 4 KiB through one gateway of 8 cores took 60 MiB/s from the leaders. Each engine had 195 gets/s of a key, too few to merge.

| Option | Result |
| --- | --- |
| Submit each get to an engine by its key | Not built. A connection's callbacks and its share of a backlog belong to one engine, and one hot key would use one core |
| Hold a request for 8 times as long | Not built. It adds up to 40 ms |
| Pass only held requests to one engine | Not built. The next request would just miss the owner's, so each read would take two round trips |
| A shortest interval between the requests of a key | Not built. It limits a closed loop of a few readers, and the hold already lengthens with the leader's latency |
| **Pass each task's merged request to the key's owner, if the result is large and recent** | Chosen. The waiters stay with their engine, and all engines share one copy of the value |

`benchmarks/reads -gateways 1 -gateway-cores 8`, on a busy host, three alternating runs of 1 s. The last row is from runs of 2 s.

| Figure | Before | After |
| --- | --- | --- |
| `maps`: thousands of gets/s | 54, 49, 46 | 65, 34, 44 |
| Those that reach the leader | 37, 34, 32 | 17, 9.5, 12 |
| The leader's cores | 0.63, 0.56, 0.55 | 0.78, 0.58, 0.69 |
| `large`: thousands of gets/s | 41, 29, 32 | 34, 31, 28 |
| Those that reach the leader | 4.2, 3.1, 3.3 | 0.86, 0.63, 0.60 |
| The leader's cores | 0.61, 0.56, 0.58 | 0.35, 0.30, 0.33 |
| `distinct`: thousands of gets/s | 908, 1,001, 913 | 986, 909, 1,153 |

With round trips of over 5 ms, a gateway sends 200 requests/s for a key at any demand and with any number of engines (simulated). That would be 12.5 MiB/s in the run on separate machines, which was not repeated.
**The leader's CPU time rose for `maps`**, to 0.85 to 0.87 cores from 0.56 to 0.69 in the runs of 2 s. Probably its rounds have become smaller and more frequent: see the third item below. Results under 1 KiB still merge by engine.

## What failed

- The first fault test found the wrong merge in only 2 of 20 seeds: a stale read needs a write that is acknowledged while a result is on its way. The test now delays the replies to its readers.
- Porcupine did not finish histories with dozens of concurrent equal reads, also correct ones. The checker now leaves out a read whose interval contains that of an equal one.
- **A leader still uses 0.77 to 0.87 cores under a light closed loop** (64 gets in flight at each of 8 gateways; busy host, one run), because it starts a round whenever one ends. Its pacing turns itself off
  when a delay lowers the rate of requests, which is true of merged requests at any demand. A request would have to state its number of readers.
- Sending a read round to only one follower would halve its messages. It needs a timer for a silent follower, and was not built.

## A hold that follows the latency

On 200 groups a round trip through the gateway's hub takes about 25 ms, so a hold of 5 ms left five requests of a key in flight. For the sale's 16 values of 4 KiB and 32 gateways, that is 410 MB/s from leaders whose
links carry 160. Its four small keys merged only by engine: 205,000 requests/s from 256 engines. Neither rate fell when the leader slowed down (all derived).

| Option | Result |
| --- | --- |
| Hold every request until the earlier one is answered | Not built. It doubles the highest latency of small reads, which cost a leader little |
| Hold small reads for a quarter of a round trip | Built first, and the figures below are of that build. With 60 ms between the nodes, the p99 of `TestSlowLinksFailNothingAndChangeNoRoute` rose to 92 ms (simulated), above its 90. The sale's small keys now cost 25,600 requests/s (derived) |
| Send the value only if its revision has changed | Not built. The sale changes each value 31 times a second, about as often as it is now requested |
| Delegate small reads as before, a request for each task | Not built. A task has about one read of each key, so nearly every read would cross to another engine |
| **Hold for a quarter of the group's latency for each KiB, from 5 ms to one round trip. A delegated request stays open while its owner holds it** | Chosen. An engine delegates once for each request that is sent |

An open delegation is safe by the same rule: the owner sets its flag before the send, so a read that finds the flag unset began before the send. Two cases needed care. A read with a later deadline may join, so a request that fails at its
owner is then sent again by its own engine. A read with a short timeout must not wait out a hold, so a hold ends two latencies before the earliest deadline.

One client machine's share of the hot reads (155,600/s from 100 clients), through a gateway of five engines, with each node's frames delayed by 6 ms. Measured on a shared machine, one run each:

| | Before | After |
| --- | --- | --- |
| Reads/s that reach the leaders | 4,239 | 1,017 |
| Median latency of the small and the large reads, ms | 37; 39 | 39; 48 |

On a quiet machine of 32 cores, three alternating runs each, measured. The later build also has the [longer lingers](relay.md#lingers) of the relay, which explain most of the CPU time.

| | Before | After |
| --- | --- | --- |
| One client machine's share of the whole sale (251,600 operations/s, 100 clients, eight engines, the same delay): hot reads/s at the leaders | 9,121; 8,839; 8,743 | 1,754; 1,460; 1,597 |
| The gateway's CPU time for an operation, µs | 8.4; 8.7; 8.0 | 6.3; 6.0; 6.2 |
| The load generator's | 9.5; 9.7; 9.0 | 7.3; 6.8; 7.2 |
| Median latency of the background, the small and the large reads, ms (the middle run) | 29; 34; 34 | 32; 36; 46 |
| `benchmarks/reads -workloads map -gateways 4`: thousands of reads/s of one changing 4 KiB value | 267; 268; 286 | 262; 267; 288 |
| `-workloads get -gateways 4 -gateway-cores 3 -in-flight 12288`: millions of reads/s | 2.76; 2.63; 2.84 | 2.80; 2.61; 2.93 |

Four one-core gateways thus met the target of 250,000 already before. They spend 10 to 12 µs on such a read, and the leader serves 3,300/s. The small gets use half of the gateways' cores, so the clients probably limit them.

The Go client then stopped allocating each operation and its key, and `Wait` no longer locks the context's channel for a finished future. Together, in four alternating runs of the last row, that raised 2.95, 2.09, 2.28 and 2.20 million
reads/s to 3.68, 2.94, 3.21 and 2.92 (measured; the host took more CPU time than above). `TestGetAllocatesOnlyItsFutureAndValue` counts the allocations.

`TestRequestsOfAHotValueDependOnNeitherEnginesNorDemand` counts the requests and delegations, and `TestDelegatedReadsSeeEveryEarlierWrite` fails if a closed delegation is joined.
