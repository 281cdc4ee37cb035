# What broke with 2,000 clients and 50,000 routes

All figures are measured on the fleet of [docs/scale.md](../docs/scale.md), one run each.

## Cold start

**Problem.** 2,000 clients with empty caches need up to 100 million route entries from five 2-core
catalog machines.

| Design | Result |
| --- | --- |
| Each of 200 generators lists the routes at the catalog leader | No generator had its list within 10 s. The leader marked live nodes as down (683 log lines by the end of the next attempt). |
| Clients read the table in order, the page size follows the latency, the attempt timeout is a fixed 250 ms | The queue of lookups outgrew the timeout, so replies came too late and were requested again. Not warm after 40 s. |
| Pages of 1,024 routes, an attempt timeout of three times the last latency (250 ms to 4 s), and no quadratic search in the lookup | Progress, but the clients gathered on one catalog node (48,000 of 102,000 lookups). After 45 s, 9% of operations still failed. |
| **The same, with each page from a random catalog node** | **Warm in about 22 s and 109,000 lookups, 19,000 to 27,000 for each node. No operation failed afterwards.** |

**Choice.** The last row. A client with at most 256 routes still looks up only what it uses.

**Wrong guess.** Smaller pages were meant to relieve a slow catalog. They multiply the number of
lookups instead. With one lookup in flight for each client, it is enough not to give up too early.

**Not solved.** The transfer still grows with clients times routes. Gateways divide the first factor.

## The sale

**Problem.** The machines of a hot group saturate on packets, and its handoffs stall.

**Tried without a gain.** A client probes the followers every 40 ms once the leader has been silent
for 100 ms, which could be 100,000 probes/s from 2,000 clients (extrapolated). A variant scaled the
probe delay, the probe interval and the linger (up to 100 ms) with the group's latency. Nearly all of
a sale that started on one group still failed, so the variant was dropped. That run had no control
with the same start, so it does not show that probes are harmless.

**Open options, none measured.** Gateways in front of the clients; closing or not reading client
connections at a source that has released a span; no moves of routes with a negligible share of an
overloaded group's load; a catalog audit that reads changes instead of whole tables.

## Counters that were too high

The 200-group run's counter check failed on counters that an aborted run had already incremented; a
sharded check assumes the scenario's initial value. To look for a real duplicate, the same distribution
ran on one machine with fresh counters: four shards of 50 clients, four groups with an artificial limit,
over half of the operations refused or timed out, and the hottest leader killed four times. All 1,000
counters were exact. The fleet run itself has not been repeated.
