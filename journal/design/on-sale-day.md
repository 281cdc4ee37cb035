# The on-sale day

## Problem

Each part of a sale had been measured by itself, on a cluster that had nothing else to do. `scenarios/on-sale-day.yaml` plays them together, and
`benchmarks/onsale` adds memory limits and cold caches. Its first runs on a quiet machine (c4925888, six groups, one run each) never became clean:

| Load | Failed | Route changes in 9 s |
| --- | --- | --- |
| The whole sale | 3,420,000 of 14.4 million | 29 |
| Half of it | 1,222,000 of 7.4 million | 18 |
| Without the reads | 151,000 of 3.1 million; nearly all Redis checkouts | 67 |

## Causes

Each came from a trace on a busy machine, whose equal runs differ tenfold in their failures. So only the simulated figures are gains of one change.

| Finding | Change | By itself |
| --- | --- | --- |
| A leader with one core was preempted within a script, and declined it for its time. The gateways then locked the stock for 100 to 900 ms a round, which failed the Go checkouts too | Three preemptions count for no limit. A lost race for a seat is no failed run, and one conflict starts the delegation | With the next row, half the sale failed 16,000 instead of 1,222,000 (measured, one pair; the later pairs of that series showed no gain) |
| A script waited for the three round trips of the previous round | It joins a lane that has not started. A lane collects for a millisecond for each other one | p90 from 195 to 129 ms at round trips of 30 ms (simulated) |
| At 200 ms a round, a third of the rounds of 63 scripts lost a race for one key | A lost race halves the following rounds | Not measured |
| Scripts at a leader counted as blocked, so their buyers' routes were colocated in the sale | Only scripts in a gateway count | Not measured |
| The gaps between the sampled seats of checkouts hold the holds' load, and counted as neighbors: a cut into 48 pieces that left the source overloaded | A gap must be improbable for the span's own load | 26 routes and 8 changes before, under 12 routes after (simulated) |
| At the step, a colocation gained a tenth on paper, and held the flooded route for 2.4 s | None leaves a group overloaded by other operations | Clean after 1 s instead of never in 3 s (simulated) |
| A move of the seat maps, or a partition that moved all seats to one group, took the place of the cut | A flood on the sets' own keys is divided first | One change instead of two |
| The stock stayed in a piece with a full share of the holds, and needed a second cut a second later | The first cut isolates it, with the load of all its transactions | The checkouts' first p99 from 24 to 14 ms on 30 groups (simulated) |
| While the writes waited for the disk, the surcharge of the served seat maps was extended to all offered load: 6.9 million instead of 140,000. That delayed the cut by up to 400 ms, and shifted it to the maps | Reads and writes extend their own surcharges | Not measured |
| A target's fetches looked like its own backlog, so it moved its background routes | No other route changes for a second, and a shrinking backlog is no trigger | Not measured |
| Gates took the holds' delay for their own, and refused up to 60% of the checkouts while no hold failed | They tolerate 250 ms for 1.5 s | 742 of 8,640 failed, now none (simulated) |

**Tried:** that tolerance for every congestion. A real overload then reached the engine's LIFO before the gate had closed, and kept 0.83 to 0.85 of its goodput. It now ends
once twice as many attempts start as end: 0.93.

## Result

Quiet machine, db17564d, the manual's command. That commit also has the changes of the engine, the moves and the reads, so the gain over the first table is not that of these rows alone.
Release 0.2.0 has no figures: its runs did not start, because of a wrong path of the scenario.

| Sale | Failed | Go checkouts | Redis checkouts | Holds and conditional puts | Hot reads | Route changes |
| --- | --- | --- | --- | --- | --- | --- |
| Half | 4,917 | 1,558 | 3,359 | 0 | 0 | 9 |
| Half | 5,482 | 842 | 4,640 | 0 | 0 | 6 |
| Half | 1,316 | 64 | 1,252 | 0 | 0 | 6 |
| Whole | 1,067,591 | 48,679 | 43,037 | 504,493 | 465,917 | 21 |
| Whole | 121,084 | 6,087 | 39,095 | 74,224 | 1,621 | 12 |
| Whole | 111,720 | 40,973 | 39,377 | 26,751 | 4,459 | 21 |

Each run had one election, that of the fault. The first run of the whole sale was in the repeat that waited longest for the host's CPUs: 14 s, against 7 and 9 s.

## Result after the changes for scripts

Quiet machine, 44764766, in turn with release 0.2.0. It has the changes of [checkout scripts](script-checkouts.md), and no longer lets followers skip disk reads. The host took under 5 s of CPU time in each run.

| Sale | Failed | After the pause | Go checkouts | Redis checkouts | Holds and conditional puts | Route changes, in seconds after the step |
| --- | --- | --- | --- | --- | --- | --- |
| Half | 193,499 | 187,263 | 1,595 | 10,625 | 181,122 | 0.0, 5.7 |
| Half | 122,921 | 114,651 | 9,279 | 8,695 | 104,779 | 0.2, and a colocation at 8.0 |
| Half | 812,652 | 494,714 | 28,825 | 20,414 | 700,045 | 0.1 into four pieces, 5.6, 6.2 |
| Whole | 921,350 | 417,814 | 61,347 | 41,939 | 802,955 | 0.1, 2.5, 5.9 |
| Whole | 1,078,277 | 342,348 | 10,555 | 27,440 | 1,020,194 | 0.1, 4.1, 8.0 |
| Whole, 1,920 MiB | 1,177,980 | 482,491 | 16,523 | 39,290 | 1,119,771 | 0.1, 1.5, 4.6 |
| Whole, 1,920 MiB | 763,597 | 280,683 | 49,131 | 44,331 | 669,920 | 0.0, 2.0, and a colocation at 8.3 |
| 0.2.0, half | 1,088,740; 3,969,045; 2,985,807 | | | | | |
| 0.2.0, whole | 4,858,989; 8,878,458; 6,736,725 | | | | | |

The third run of both whole sales had no result after 80 s. Their output was not kept, so it is unknown whether the start, the sale or the check took that long.

**This is worse than db17564d,** and the two builds were not run in turn. The difference is in the holds, which at half the sale now fail mostly after the pause.
The candidates are the followers' disk reads, another host's disk, any change since, and the load of the scripts that used to fail early. None was tested.
On a busy host, with the whole rate of checkouts and a quarter of the other writes, the changes for scripts alone lowered the failures from 61,000 and 180,000 to 45,000 and 17,000 (in turn, before the fix for imports).
Six later runs of that load failed 12,000 to 72,000, nearly all before the pause.

Commit 6e61fbb1 has neither the followers' skipped reads nor the changes for scripts. It ran in turn with f5e361ba on a busy host, with priority on 20 cores: a third of the sale, two groups that
become four, three gateways and 200 MiB. Of 4.9 million operations, 6e61fbb1 failed 90,228, 736 and 1,070, and f5e361ba 9,977, 2,305 and 0. Every check passed. So no regression shows between those two
at that size; the larger sizes were not compared. Four of the six runs took 85 to 164 s instead of 30, which may include waiting for those cores.

## Wrong guesses about the benchmark

- **A Redis library's default pool.** Ten connections a core bound a stream by its latency. Pools that grow on demand made 6,400 handshakes at the step, on the generator's cores.
- **Buyers' counters among the users.** Three groups then had the disk reads of 400, and read all their tables ahead.
- **Data in tmpfs takes the noise away.** Without the wait for a sync, batches are so small that 10,000 operations/s keep a core busy.

## Open

- No write stream of the sale is clean within 5 s of the step, and the holds fail again after the pause. Neither was profiled on a quiet machine.
- The scheduler makes few changes while the holds fail. Its skips in those runs were not kept.
- All three replicas of the source read the whole event ahead, at the speed of their cores. That is most of the first 350 ms.
- A follower that becomes the leader during the import can lack the tables that its predecessor had read.
- A Redis checkout needs three round trips, and the benchmark's pools hold 250 ms of its rate. So nearly all fail while the holds keep one round trip above about 80 ms.
- With Go clients behind four gateways of one core, half the sale failed 10% (185b1c7d). That was not profiled.
