# A stock whose core is the limit can lose goodput in an overload

**Open:** `overloaded-stock-loses-goodput`.

- **Found by** the [fleet benchmark](../../measurements/fleet-sale-speed.md#what-stands-in-the-way), and the runs [on one core](../../measurements/checkouts-on-one-core.md).
- **Symptom.** At three times the peak, less than 0.85 of it can succeed. On 200 groups, 38% of 20,000 checkouts/s failed.
- **Cause.** A refusal, a resolve and a small frame each cost the leader CPU time, and an overload brings more of all three. Their shares were not separated.
  The simulations missed it, because an artificial capacity charges only for admitted operations.
- **Test.** `TestStockWhoseCoreIsTheLimitKeepsItsPeakInAnOverload` is an expected failure. It pauses the leader for each frame and request, at costs that are not calibrated, and loses more than real processes do.

## Figures

Measured on a separate machine of 32 cores, with TLS, five groups, a paused scheduler and no check. The stock's three replicas share one core with two busy loops, so its leader has a quarter of it.
Three runs each. The host was contended in the first run of the rows marked *, whose build also had the longer delay of forgets below.

The rates are commits a second at the leader, in thousands. The generator counts a success in the second in which it was due. That overstates a ramp's peak while a queue grows, and shows a dip when the queue is dropped.

| Clients | Best three seconds of a ramp | At 60,000/s, or 150,000/s from 2 clients | Share |
| --- | --- | --- | --- |
| 2,000, 8 gateways | 15.8; 17.3; 17.2 | 16.5; 15.2; 15.8 | 1.04; 0.88; 0.92 |
| The same * | 12.9; 18.9; 19.7 | 13.5; 13.0; 16.2 | 1.04; 0.69; 0.82 |
| 2, direct * | 33.6; 49.0; 52.9 | 36.2; 29.4; 45.3 | 1.08; 0.60; 0.86 |

**A commit of 2,000 clients costs the leader about three times as much as one of two.** Each is a request of its own, and a third of them need a separate forget.

| 14,000 checkouts/s from 2,000 clients | Failed on unfrozen clients, % | On frozen ones | Resolves a second |
| --- | --- | --- | --- |
| 8 gateways * | 7.5; 0.4; 0 | | Up to 200 |
| Half of the clients are frozen for half of the time, for 50 to 300 ms * | 0.8; 0.2; 0.3 | 1.6; 0.1; 1.0 | Under 50 |
| Their gateways too, independently * | 3.7; 13.5; 1.2 | 18; 19; 9.8 | 500 to 1,800 |
| 32 gateways, nothing frozen * | 27; 29; 9.7 | | 100 to 500 |

So late commits of frozen clients do not explain the fleet's failures. Frozen gateways cost the others a little, near the leader's capacity. The number of gateways costs most:
with 32, as on the fleet, the leader used its whole share for 9,000 to 13,000 commits a second. That is the probable cause there, but no fleet has confirmed it.

At 45,000/s from Go and 15,000/s of scripts, nearly all scripts timed out from the fifth second on, and few were refused (one run). A full pool of connections is a closed loop that the gateway serves in time, so they expire in the client.

## What did not help

| Option | Result |
| --- | --- |
| A forget waits for a commit for 250 ms instead of 125 | 1.2 operations for a commit instead of 1.3. Its gain was not separated from that of [another change](steps-decoded-five-times.md), and the records of a finished sale outlasted the bound of `TestCommitsOfAHotStockCarryTheirForgets`. Not kept |
| A commit on a route that sheds lingers like other calls, instead of for 1 ms | A ramp to 30,000/s failed 15, 0 and 0%, against 31, 15 and 19%. But 60,000/s gave 15,000 to 17,600 commits against 15,200 to 16,500, and 32 gateways failed 18, 28 and 32%, against 31, 0 and 6%. Not kept |

Two ramps of that build reached 25,000 commits a second with hardly a refusal, and its overloads kept 0.72 to 0.81 of their peaks. So a leader that sheds may stay in a less efficient state. That is the lead to follow.
