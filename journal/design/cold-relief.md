# Relief of a sale on cold keys

The target is relief within 500 ms of a step on 3 million cold seats (440 MB), without a failure. It is **missed**.
[cold-sale.md](../measurements/cold-sale.md) has the earlier work.

## What the time went to

Measured on a shared machine, from each node's disk reads and CPU time in intervals of 100 ms, with a step to 120,000 operations/s.

| Finding | Evidence | Change |
| --- | --- | --- |
| Entries with a stamp floor were not preloaded | One entry took 0.4 to 1.4 s, all in serial reads under the store's lock. Acquire came after 0.56 to 1.7 s | The preloader removes the floor: Acquire after 0.22 to 0.35 s |
| Only one of the sale's two routes was cut | In five of twelve runs. The other lacked samples, the first took all targets, and half of the load stayed for a second | The routes of one cut share the 256 samples. Short windows omit lookups, which come in key order and were scaled up tenfold. Both routes were cut at once in all of the next seven runs that were inspected |
| Every replica read all 440 MB | A cold follower is slow, so fetches were hedged to the others, which began their own read-ahead | The Release says that the source is reading its disk. For 2 s a piece then stays with its follower, unless that is silent for 250 ms |
| The leader read on for 0.3 s after the Release | The entries behind it were preloaded, although their operations were redirected | Preloads wait for an announced Release, and skip released spans |

A warm-up of one second was too short: the backlog had not drained, so fetches spilled to the cold leader and took 100 ms.

The 250 ms first counted from the source's latest cold Release. A drain releases pieces for seconds, so with one follower down, the fetches of half of its pieces waited until
the last Release: 836 ms for 200 pieces (simulated). They now count from the follower's first export without a result, so its failure costs one delay.

## Roofline

A replica reads ahead at about 0.7 ms of its core for each MB, and the shared disk gave 1.2 to 1.5 GB/s in all. With six groups the source keeps a sixth, which all
three replicas read, and each follower reads half of the rest: 585 MB, or 0.4 s of that disk. Add 50 to 100 ms for the decision and the time to serve the backlog, and
0.6 s is the least with one disk for all nodes (derived). With a disk for each, a follower's 256 MB take 0.2 s of its core.

## Six groups, a step to 200,000 operations/s

`benchmarks/sales/cold.sh`, three alternating runs, 600,000 operations each. Every check passed. The host took up to 12% of all CPU time away, which hides any difference.

| Build | Failed | Decision, ms |
| --- | --- | --- |
| The first change alone (8526256) | 5,787; 28,900; 84,193 | 66; 66; 74 |
| **All four** | 6,845; 37,827; 0. In the last run the p99 fell from 430 ms to 50 ms in 0.7 s | 48; 74; 136 |
| And the source keeps no piece | 252,653; 26,648; 169,169 | 121; 35; 64 |
| And read-ahead waits 120 ms, so that the Release goes first | 461,521; 477,696; 240,123 | 49; none; 51 |
| Both of those | 235,785; 6,421; 16,189 | 1,790; 47; 53 |

Neither variant was kept. Without any read-ahead, Acquire came after 83 ms, but operations failed for 2.7 s (three groups, one run).

## Open

- Until the Release, read-ahead loads tables of all pieces on every replica, and delays the entries that the Release waits for by about 0.2 s.
- One run made no decision within 3 s. The cause is not known.
- The stores were not aged, and their page cache had no limit.
