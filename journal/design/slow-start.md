# A slow start for the engines of many gateways

## Problem

On 200 groups, 256 engines each allowed a route 16,384 calls in flight until its first refusal. A leader reads its connections in order, at 150,000 to 300,000 operations/s on those machines, so a step to 1 million/s
queued in front of it. Three things then waited behind that queue: the source's other routes, the refusals and redirects, and the reports of held-back calls. The scheduler sized the first cut for 147,000/s, which is about what the source could read.

[An earlier trial](../measurements/fleet-on-sale-day.md#tried-a-slow-start-in-the-gateways) of a first limit of 64 or 128 on 60 groups showed no gain. It still sent 64 samples for each engine and piece, and gave each piece the whole limit.

## Design

All limits are totals for the cluster, which a gateway divides by the number of gateways times its own engines. With up to four engines in all, and in a client without a gateway, nothing changes.

| Rule | Reason |
| --- | --- |
| A route that becomes busy starts with 4,096 calls in flight, and at least 16 for an engine. Each success adds one | A source reads them in about 30 ms |
| The calls of the next 2 ms pass | A pipeline of 1,000 commands would otherwise take six round trips |
| Until a refusal, the limit also doubles each 100 ms, and continuations pass it | Calls that wait for a lock must not hold back the commit that releases it, or other keys for long |
| A piece on a new group starts like that too, and so does a backlog after an election | The limit was 1,024 for each engine: 262,000 calls |
| The pieces that await their release share the route's limit, and wait longer after a refusal if they outnumber it | Each had inherited all of it |
| The reports for one group have 1,024 samples, and at least four for an engine | With 64 for each engine and piece, every held-back call was a sample |

## Figures

All are simulated: real engines, and a model of a leader that reads in order, serves 50,000/s and sheds beyond 20 ms. The round trip is 22 ms. "Clean" is the start of the last call that took over 100 ms.

A step to 1 million/s that moves to other groups after 200 ms, before and with the first limit and fewer samples:

| The source reads | It stalls first | Attempts at the source | Share of the demand that it has counted after 100 ms | Clean, ms | Failed calls of 154,000 |
| --- | --- | --- | --- | --- | --- |
| 150,000/s | | 101,000; 33,000 | 17%; 79% | 732; 341 | 0; 0 |
| 300,000/s | | 95,000; 33,000 | 41%; 75% | 381; 340 | 0; 0 |
| 150,000/s | For 150 ms | 169,000; 31,000 | 0; 0 | 1,186; 408 | 221; 0 |
| 300,000/s | For 150 ms | 160,000; 32,000 | 0; 0 | 575; 311 | 0; 0 |

`TestStepOfManyEnginesDoesNotSwampItsSource` cuts the route into 40 pieces after 120 ms, and releases them 40 to 80 ms later. The source reads 150,000/s.

| Build | Clean, ms | Longest latency of the source's other route, ms |
| --- | --- | --- |
| Before | Calls time out | |
| All rules, but four samples for each piece | 402 | 396 |
| All rules | 274 | 133 |

Each piece also needed a redirect of its own for its release, because a redirect added only routes of a newer generation. It now adds the released pieces of the same cut, once for each recipient and quarter of
the cut. With 75 pieces, and a model that adds them every time, that step was clean after 206 ms instead of 389. If the source first stalls for 100 ms, its other route still takes up to 310 ms either way.

**On one machine it gains nothing.** Measured on 32 cores, alternating: `scenarios/sales/step.yaml` at 400,000/s, on six groups with six gateways. Nothing failed, and the p99 of the first second was 261, 172, 139 and 214 ms before,
and 251, 225, 244 and 122 ms after. An earlier series lost up to a quarter of its CPU time to the host, unevenly. There the sale failed 529,000, 0, 0 and 297,000 operations before, and 100,000, 104,000, 671 and 42,000 after;
its background 2,059, 0, 0 and 134 before, and none after. On 36 groups with 12 gateways on separate machines, a step to 370,000 puts/s failed nothing (one run, with other changes too).

## Not built

| Option | Why not |
| --- | --- |
| Hold calls back once the group answers late | That shows only after a round trip, by when 35,000 calls are on their way |
| One counter of the calls in flight for all pieces | The first pieces would take its slots, even if their handoffs stall |
| Share the routes among a gateway's engines | One redirect already carries all pieces of a cut, and no lookup follows it |

**Cost.** A stream that begins abruptly on one route through one engine, and needs more than the first limit, waits one round trip for each doubling. That happens once, unless the route is quiet for 5 s.
