# The release run on 200 groups

One run of commit 99011d9 with TLS, no tuning flag and no machine left out; docs/scale.md at commit 7002cc0 has its figures. "Before" is
the last run in [fan-in.md](../design/fan-in.md), at bcfa7b9 and on other machines, which lost about twice as many cores to steal. So a part of each gain is the machines.

| Target | Before | Now | |
| --- | --- | --- | --- |
| Background p50 and p99 within 1.15 times the floor's, and clean if it is | 24 to 29 ms; 55 to 60 ms | 23.6 ms; 48 to 51 ms. That is 1.24 to 1.29 times, and 1.28 to 1.30; 13 and 24 of 30 seconds clean | **Missed** |
| Storage cores within 1.25 times the floor's | 1.27 to 1.34 times | 1.32 to 1.38 times: 129 and 130 cores, against a floor that fell to 93 and 99 | **Missed** |
| Gateway cores no more than the floor's | 39 against 30 | 39 and 41 against 31 and 32 | **Missed** |
| 8 million/s: none fails, p99 within 1.3 times the floor's | 6.1% failed; 3,802 moves | 0.003% failed; 163 moves; p99 2.3 times | **Missed** |
| No collapse above that | 6.2 to 8.9 million/s succeeded | 12.4 to 13.9 million/s | Met |
| Sales of 300,000 and 1 million/s: none fails, p99 within 1.15 times the background's | About 600 failed | None failed; p99 44 and 49 ms | Met |
| The sale with faults: none fails, and p99 is back in 2 s | Met | Met | Met |
| A step: none fails, no second over 250 ms | 254 ms | 214 ms | Met, but not in the run below |
| A conditional ramp: the same | 848 ms | 255 ms | **Missed** narrowly |
| A storm: over in 3 s, none fails; at most 20 commits/s, 300 routes and 5% redirects | 7 s of failures; 0.12% | 2 s of failures, 284 in all; groups over their limit for 5 s, and a few later. The three bounds held | **Missed** |
| Clients with only `Endpoints` | Not run | None failed, with a gateway killed | Met |

**The scheduler at 8 million/s.** Paused, 66,493 operations failed, and up to five groups stayed over their capacity. Running, in the next phase,
8,215 failed. So its moves now help ([move-cost.md](move-cost.md)). The gateways' share is in [gateway-cost.md](gateway-cost.md).

**The conditional ramp's 848 ms** were the thirty Acquires of one cut, which waited behind the sessions that the source sent to each target.

**What remains.** The background's largest stage is the network with its lingers, 16 ms of 24, and no linger was better in both latency and CPU.
At 8 million/s the generator machines use three quarters of their cores, the slowest nine tenths.

## The run before it

A build from half an hour earlier ran five phases on other machines, two of them while the lingers were varied.

| Phase | Result |
| --- | --- |
| Background, 76 s | p50 21.5 ms, p99 44 ms, 67 clean seconds. The floor did not run |
| 8 million/s | 2,499 failed; p99 116 ms |
| A real sale as a step | 10,234 failed, three to five seconds after the step. One target was slow, and was split only then |
| A step of puts | None failed; one second at 399 ms. Its 34 Acquires took 58 to 360 ms |

## Runs that were lost

Two earlier runs of ten minutes gave almost nothing. In the first, `play` returned at once on the hosts without faults, and the `stop` that followed
it ended the catalog; `play` now waits for the last phase. In the second, the generators' results were not copied before the machines were released.
Its storage logs still showed that clients with only `Endpoints` collapsed ([relay.md](../design/relay.md#2000-clients-that-know-only-the-catalog)).

## Large replicas

A rehearsal of `large-sale.yaml` failed 2.3 million operations: after a bulk load and a restart, all four groups refused nearly every write for 20 s or more.
Two further restarts on the same data failed none. The probable cause, reproduced apart from this run, was that a restart forgot the depth that level 0 may reach after a burst of
new keys (17a2b5e). At the release commit the same steps failed nothing, with under a minute between the load and the restart, where the rehearsal had over two.
