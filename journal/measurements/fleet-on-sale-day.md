# The on-sale day on 200 groups: where the time goes

One machine plays a quarter of the sale on six groups that share a disk and have no network. It cannot answer these questions:

| Question | Answer |
| --- | --- |
| Does the whole day pass on 200 groups? | No, in both runs. Most hot reads are served, writes get relief late or not at all, and nearly all checkouts fail. No answer was found wrong |
| Do relief and copies keep their speed with a disk and a link for each replica? | No. Copies run at 44 to 84 MB/s instead of 85 to 355, and a step of writes fails operations for 3 s |
| Is failure detection quiet on a slow network? | The delay adds no elections: 6 in 51 s. But the fast network had 13 in 25 s, so it is quiet on neither |
| Where does it break? | Checkouts below 20,000/s. The background at about 5 million/s |

## Conditions

All figures are measured, on two clusters of the same shape. [The second run](#the-second-run) is at commit 49a0a6b0, the release's code. The other sections are from the first, at c11aaba3 with the
[change for low disks](#a-sale-without-targets). [Scale](../../docs/reference/scale.md#run-it) has the commands.

| | Target | This run |
| --- | --- | --- |
| Storage | 600 machines of one core | 600 nodes in 200 groups, each pinned to its own core. Three share a virtual machine's disk, link and 12 GiB |
| Data | 12 TB; 60 GB a replica | 0.87 TB; 4.1 GiB a replica in 250 routes, with 5% overwritten. The page caches were emptied before each phase |
| Gateways | 20 | 32, each on 8 cores with 100 Go clients and its Redis clients. With 20, those machines would have been saturated (extrapolated) |
| Doubling; ten minutes at the peak; a paused scheduler's goodput | | Not run |

A round trip takes at least 2 ms, through a user-space tunnel on each machine's own cores. A sync takes 0.2 ms, and a disk writes 294 MB/s (medians). The fastest link carried 160 MB/s.
The cores differ by a factor of 2.4 in speed. Under the background the median one lost 4% to steal, a tenth over 24%, and the worst 66%.

## The first run

"Finished" is given for 50%, 90% and all of the groups or client machines. The shares are those of a storage leader's core, from `/proc`: **computing** is the server's user time,
**calls** its system time for sockets and files, **sending** the tunnel and interrupts, **disk** iowait, and **waiting** is idle. A failure counts as 1,000 ms.

| Phase | Took | Limit, and how it is counted | Finished, s | p50; p99, ms | Failed | Computing, calls, sending, disk, steal, waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load, 4.6 GB a group | Over 300 s | 94 s: three replicas write each byte twice to one disk | 194; 250; four groups were stopped at 300 | | 0 | 22, 16, 21, 1, 7, 32 | Probably the loader's 4,096 puts in flight | Slower machines: a follower with 29 to 58% steal, and up to 36% on the leader |
| Background, 2 million/s | 27 ms an operation | 4.2 ms: two round trips and a sync | | 27; 115 | 0.02% | 19, 15, 6, 5, 8, 47 | Requests. Of a write's 30 ms, 20 are two hops with a linger of 9 ms, and 4 the log | Leaders with over 50% steal shed operations |
| A quarter of the sale: writes | 3.4 s to relief | 0.9 s: three links export the event's 450 MB | 3.3; 3.4; 7.8 | 38; 1,000 | 8% | 31, 21, 11, 3, 2, 31 | A second and a third round of cuts, at 1.9 and 2.8 s | Probably a client machine with 66% steal |
| The sale: 1.1 million writes/s | 13 s to relief | The same | 9.6; 13.1; 19.3 | 130; 1,000 | 18%; 94% in the first second | 35, 20, 11, 3, 4, 27 | Cuts and imports: the handoffs of half of the 111 groups took over 17 s | Waiting for others, and client machines that were 87% busy |
| The same, on a cluster with 117 unfinished moves | No relief in 25 s | The same | Never | 1,000; 1,000 | 94% | The source's core is full | [Stalled handoffs](#what-stands-in-the-way) | |
| The sale: 5 million hot reads/s | 4.6 s to relief | 0.05 s: 30 ms of evidence and four commits | 0.6; 4.6; 13.0 | 110; 1,000 | 8% | As the writes | The groups that they share with writes | The same |
| Those reads alone | | The same | Clean after 1.5; 2.3; never | 53; 1,000 | 5%; 47% in the first second | 34, 25, 12, 3, 5, 21 | Gateways' queues: 38 of a read's 100 ms | Not isolated |
| The sale: 80,000 checkouts/s | No relief | None above the rate: one core serves 100,000/s on one machine | Never | 1,000; 1,000 | 99%, and all from Redis | Alone, on the stock's leader: 44, 14, 41, 0, 1, 0 | That one core | More work: it admitted 230,000 writes/s, and served almost no checkout |
| A quarter of them | No relief | The same | Never | 1,000; 1,000 | 75%, and all from Redis | | | |
| The stock's leader is paused | 0.51 to 0.66 s to a new leader | 0.1 s of silence, as on one machine | Not separable from the sale | | | | Not isolated | |

Relief in this table is the first second in which at most 1% of a client machine's operations fail. By the target's definition, no stream of the whole sale became clean.
Of the first sale's 7.9 million operations/s, 7.3 to 7.8 million succeeded from its eleventh second on, except in that of the fault, with 950,000 state-changing writes. Its background failed 2.3%.

In the background's profiles of 22 nodes, the server spends 20% on uncached reads, 19% on merges, 17% on sockets, 11% on the log and 10% on apply.
The catalog's leader used 0.6 of its 4 cores, and 1.6 at most. A gateway used 2.7 cores in the sale, and the clients on its machine with the tunnel 3.4.

## The second run

The columns are those above. A background came first, then the sale, a quarter sale, the sale again, checkouts alone and a drain. Each later sale began 60 to 90 s after the previous one,
under a new catalog leader. The least round trip was 1 ms, so the limits above are, if anything, too high.

| Phase | Took | Limit | Finished, s | p50; p99, ms | Failed | Computing, calls, sending, disk, steal, waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load | 266 s | 97 s, at 284 MB/s | 186; 219; 266 | | 0 | 23, 18, 25, 2, 4, 28 | As above | Slower machines: leaders with 20 and 23% steal |
| Background | 25 ms an operation | 4.2 ms | | 25; 185 | 0.02% | 21, 16, 6, 5, 5, 47 | Requests. Of a write's 29 ms, 20 are the two hops | Not isolated |
| The sale's writes, on the fresh cluster | No relief in 25 s | 0.9 s | Never | 203; 1,000 | 34%; 88% or more for 5 s, and 6% at the end | 38, 21, 14, 2, 3, 22 | Cuts and imports: most of the 111 groups still had a handoff at the end | Waiting for others; 11 handoffs were cancelled. One client machine had 53% steal |
| The same, later | 9.6 s to relief | 0.9 s | 8.8; 9.6; never | 134; 1,000 | 23% | 38, 20, 12, 3, 3, 23 | The same, on 113 groups | Two client machines with over 50% steal |
| A quarter of the writes | 3.7 s to relief | 0.9 s | 3.1; 3.7; 6.7 | 39; 1,000 | 7% | 35, 20, 11, 3, 4, 28 | Further cuts | One client machine had 62% steal |
| The sale's hot reads; later | 1.9 s; 9.3 s to relief | 0.05 s | 0.8; 1.9; never, and 3.3; 9.3; never | 103 and 75; 1,000 | 16%; 8%. In the first, most failed again 3 to 7 s after the step | As the writes | The groups that they share with writes | As the writes |
| A quarter of them | 1.0 s to relief | 0.05 s | 0.2; 1.0; 1.4 | 32; 905 | 0.8% | As the writes | | |
| 80,000 checkouts/s, both sales | No relief | None above the rate | Never | 1,000; 1,000 | 99%, and all from Redis | In the later sale, the stock's leader was 74% busy | Not isolated | The stock moved five and four times |
| 20,000 checkouts/s, in the quarter sale; alone | No relief | The same | Never | 1,000; 1,000 | 85%; 93%. Over 99% from Redis | Alone: 34, 16, 18, 3, 1, 27 | Not isolated | The stock moved six and four times |
| The stock's leader is paused | 0.55 and 0.69 s to a new leader | 0.1 s | | | | | Not isolated | |
| Draining 20 groups of 4.9 GB under the background | Over 236 s | 30 s: a link of 160 MB/s for each | Data gone after 108; 156; over 191 | 27; 346 | 0.4% | All leaders: 27, 19, 13, 3, 5, 32 | The sources' followers, which were 83 to 89% busy in the slowest three | Waiting for others: three empty groups were not removed, beside routes that had moved three times within one import |

On the fresh cluster the script paused no leader, for an unknown reason. In its last ten seconds, the two sales had 914,000 and 926,000 state-changing writes/s. Their backgrounds failed 3.5 and 4.2%, and client machines were 86 to 88% busy.
Before the first step, 3% of the background was already failing, which is one machine's share.

The checks passed in the first five phases, with complete histories, feeds and counters. In the checkouts alone, the only kind of violation was handoffs that were open during the drain. The drain's phase has no audit or complete histories.
No stock ran out in this run either.

**The changes between the runs gained nothing at this size.** What stands in the way is still the table below, and:

| Obstacle | Measurement |
| --- | --- |
| The scheduler moves an overloaded stock after each cooldown of 5 s | Four to six moves in each phase with checkouts, five of them onto a group whose follower had up to 60% steal. Whether the moves are the cause or a result was not tested |
| Checkouts depend on the cluster's size | 20,000/s failed 0.9% on 60 groups with little data and 16 gateways, and 93% on 200 groups with 32. The cause of the difference is unknown |
| The first cut is late and small | 0.47 to 0.65 s after the step, onto 11 to 18 groups; the sale ended on over 100 |
| The client machines are nearly full | So a few percent of the failures are the benchmark's: the generators never sent 1 to 2% of the sale |

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| Checkouts collapse instead of being shed | Offered 80,000/s without other sale load, 900/s succeeded. The gateways sent 296,000 retries/s. The stock's leader spent 18% of its CPU time on TLS handshakes and 16% on detours, and the stock moved twice in 7 s. In the five seconds that were examined, no script ran at a leader |
| The first cut is far too small | 0.1 to 0.45 s after the step, it made 7 to 22 pieces, for a capacity of 120,000/s. The leaders of the sale then admitted 22,500 operations/s on average, with their cores 72% busy, and several of the first targets served under 20% of their load. The sale ended on 111 groups |
| Pieces are cut again while they import, and those handoffs stall | In the two runs without relief, 185 and 83 handoffs were cancelled. Nodes logged that the source lacks the results that precede the route. In the second, the first source admitted 800 operations/s and answered 123,000 redirects/s; exporting sessions took 13% of its CPU time |
| One sale spends the budget of routes | 53 s later, the next sale ran beside 311 moves and merges of quiet routes, some of them its own pieces |
| Moves away from slow machines do not end | 26 GiB had moved before the slow network, and 229 GiB five minutes later, with 926 handoffs open. One group was left with 24 of its 250 routes |
| The background's latency is the gateways' linger | 20 of 30 ms, while the leaders are idle for half of the time |

Each later phase inherited the moves of the earlier ones. So only the quarter sale began on a nearly settled cluster, and the order of the phases is a confound:
background, quarter sale, sale, slow network, reads, checkouts, the second sale, writes, ramp.

## Tried: a slow start in the gateways

In the last run without relief, the nodes answered up to 18 times as many redirects as the gateways acted on. The others were probably for calls that had expired. Each of the 256 engines
may have 16,384 calls of a route in flight before its first refusal, so the source received over a million calls, and spent ten seconds refusing them.

Two variants limited that in gateways that linger. They ran in turn with commit f7c08de1, on 60 groups with little data and 16 gateways, one step each on a new cold event.

| Failed holds in 12 s | 550,000 writes/s | 1.1 million writes/s |
| --- | --- | --- |
| Unchanged | 1.8%; 2.9% | 6.4% |
| A route starts with 64 calls in flight, also after a move or an election | 8.1%; 0.3% | |
| It starts with 128, and with 1,024 after a move as before | | 41% |

Neither was kept: the events differ by more than the variants, and the unchanged build did not collapse at this size. So the backlog is measured, but not shown to be the cause.
In all six steps the first cut used 10 or 11 groups, and saw 116 to 273% of a capacity of 120,000/s. It is sized before the source has seen most of the load.

On that cluster, 20,000 checkouts/s without other sale load failed 0.9% from Go clients and 3.4% from Redis clients, whose scripts now ran at the leader. At 80,000/s, 76% and 99.8% failed.

## The ramp

The background rose from 2 to 7.6 million operations/s in 40 s, on 31 of the 32 client machines' results. 3% failed from the start, 6% at 3.5 million/s, 13% at 4.4 million and 25% at 7 million.
The goodput ended at about 5.2 million/s, without a collapse. Leaders were then 87% busy and client machines 84% (medians over the ramp).

## The slow network

Every machine delayed its packets by 14 to 29 ms for 50 s, under the background. The gateways measured a round trip of 59 ms.

| | Fast, 25 s | Fast, in the 14 s before, with 300 moves | Slow, 51 s |
| --- | --- | --- | --- |
| Elections that no transfer explains | 13 | 21 | 6 |
| Go clients' p50; p99, ms | 27; 115 | | 184; 373 |

On the slow network, four of the five groups with an election had a leader with 30 to 55% steal; on the fast one, five of eleven had 19% or more. 0.08% of the Go clients' operations failed.
Two hops cost 107 of the 184 ms, and a quorum 41. All Redis operations failed, because the generator's 1,000 unpipelined connections to a gateway cannot carry 6,250/s at that latency.

## A disk and a link for each replica

Six groups of 5 GiB ran on one-core machines, with a slightly earlier build. No operation failed beside a copy.

| | Idle | Beside 4,000 operations/s a group | On one machine |
| --- | --- | --- | --- |
| Rebuild | 52 MB/s, with load in its first 7 s | 77 MB/s | 272 to 355 MB/s |
| Drain | 84 MB/s | 44 MB/s, with a p99 of 127 ms | 85 to 155 MB/s |
| Filling a new group | 56 MB/s | Not run | |

In the idle drain, the two sending followers were 97% busy, a quarter of it steal. A new group's replicas were only 55 to 68% busy.
At 56 MB/s, half of a 60 GB group moves in 9 minutes (extrapolated).

A step to 110,000 writes/s was cut after 67 ms, and failed 32, 15 and 2% of its holds in the first three seconds. There, a leader is 91% busy at 10,000 uncached operations/s and 85% at 5,000,
because it runs 250 rounds a second at either rate. Right after the load, those leaders were saturated by merges: the scheduler then moved 35 routes among them, and 3.4% of the operations failed.
On settled data it moved none.

## A sale without targets

The first two sales got no relief, and failed 96% or more of their holds and reads. Each disk had 8.5 of 252 GiB free, and the catalog counted a group as short of disk below 16 GiB and a tenth.
`status` warns only below 4 GiB. Groups now count as short from 4 GiB; a spare still needs 16. Each handoff already checks that its route fits.

## Checks

In every phase, each client machine checked its own operations on sampled keys, up to 3.7 million in all, and the merge checked the stock and the buyers' counters. No violation was found.
The stock never ran out, so its lower bound was not exercised. One process checked complete histories on 230 keys, and passed in the five phases up to the quarter sale.

In the later phases, the check failed because handoffs were open two minutes after the end, when other phases were running. One of them, of a sale's piece, was open in two such checks.
Those violations filled the report's list, so they could have hidden one of the complete histories, or of the first client machine, in five phases. The list now has the first violation of each kind. The ramp's histories were not collected.
Two checks of the feed were incomplete, because the next phase removed it. The same collision stopped one client machine in the sale and in the writes, which so had 31/32 of their load.

## Runs that failed

- **One machine for each of 600 nodes** was not available: the limit was 500 machines. With 496 and 150 groups, the network lost the links between half of the client machines and the storage machines, before any phase.
- **Separate machines for clients and gateways** failed 6% of a twentieth of the hot reads, on a link that carried 156 MiB/s. With both on one machine, none failed.
- **Opening Redis connections one at a time** took over 20 s across the network, so the generators missed their start.
