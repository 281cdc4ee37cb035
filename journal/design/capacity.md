# Measuring a group's capacity

## Problem

The policy needs load over capacity, before saturation and without an operator's number. CPU use does not give it.
Measured on one pinned core, with a ramp of 128-byte puts:

| Puts/s | Processor | Rounds/s | Mean latency |
| --- | --- | --- | --- |
| 16,000 | 85% | 2,070 | 1.6 ms |
| 267,000 | 90% | 1,315 | 3.0 ms |
| 471,000 | 91% | 1,363 | 3.2 ms |
| 565,000 offered, 364,000 served | 97% | 507 | 29 ms |

Latency gives almost no warning either. The end is a cliff, and throughput beyond it varied from 364,000 to 964,000 a second.

## First version

A ridge regression of CPU time on exchanges and served cost; capacity = 0.75 / marginal cost. Prompt service meant at most
70% utilization. 400 ms of shedding or of latency above 30 ms set a ceiling at the throughput. Measured:

| Case | Clean up to | Estimate when nearly idle | Estimate at the last clean second |
| --- | --- | --- | --- |
| puts, one core | 471,000 | 296,000 | 1,200,000 (the clamp) |
| puts, 128 clients | 347,000 | 299,000 | 1,200,000 |
| puts, unpinned | about 1,260,000 | 580,000 | 1,778,000 |
| gets, one core (cost units) | 791,000 | 421,000 | 1,131,000 |

## What went wrong, and the change for each

| Observation (measured) | Cause | Change |
| --- | --- | --- |
| Estimates of 2.5 times the clean rate | With a full core, exchanges and cost are nearly collinear, so the fit explains everything by exchanges | Usable share 0.55, marginal cost at least 0.9 µs. More must be shown by serving it. Prompt service means at most 85% |
| Six groups on one disk: ceilings of 171,000 to 255,000, 53 routes and 34 versions in 5 s | One stall set the ceiling | A ceiling needs 1 s, or 400 ms at a load never served. It stays above the proven load for 2.5 s, and goes when the same load is served again. A shedding group is no target. The next run, at 1,650,000/s instead of 1,800,000, ended with 9 routes |
| 20 groups on a slow network: 43 moves in 14 s at steady load | Latency spikes counted as congestion | Only shedding starts congestion. Repeated moves of a route back off |
| Equal machines at 200,000 and 558,000 | Import work arrives together with the load, and was charged to it | No fit during a handoff. The scheduler replaces extrapolations within a factor of 4 by their upper quartile |
| In a ramp, the source's estimate fell from 513,000 to 190,000, and 17 versions followed | Probably checkpoint work, which rises with the load but not in proportion | The scheduler remembers the upper quartile, with a decay of 2 minutes. Tested in a unit test, not yet measured |
| A modelled server with a peak of 50,000/s was estimated at 88,000 (simulated) | The prior outweighed a slow server's small counts | A weaker prior |

The wrong guess was that the regression would be the main signal. It is good for a factor of about two, which is enough to meet a
ramp: the first split comes at a third to a half of the real capacity. Even pieces come from treating groups as equal, not from
their estimates, and only congestion establishes that one is slower.

## Second version

Traces of every tick on one pinned core (measured, on a busy machine) showed why equal groups differed.

| Load | Clean up to about | First version's estimate during the ramp |
| --- | --- | --- |
| Puts of a few clients | 500,000/s | 611,000, 216,000 and 611,000 again within five seconds |
| Puts and gets of 1,000 clients | 35,000 cost units/s | 440,000 to 460,000 |

A round costs 0.3 to 1 ms, varying with its size and with the host, and it is most of the CPU time. So the fit's error is as
large as the cost that it looks for, and averaging does not shrink it. Frames were fitted as exchanges that amortize, but a
thousand clients send one operation in each.

| Option | Result |
| --- | --- |
| One scale factor for fixed shares of rounds, frames and cost | By hand on the traces: 0.7 to 1.65 on one machine, and five times too high for a modelled slow server. Not built |
| A stronger prior | The same prior cannot suit small and large counts. Not built |
| **The prior, unless it is outside the fit's error, taken without the usual division by the root of the count** | Chosen. Six equal groups at 4 C showed 52 to 56% (measured). A new leader starts from the same value as its predecessor, unless that had refuted it |
| Queue delay that grows with the load | A full link and a checkpoint look alike, and the delay comes at 80 to 90% of a link, which a ramp crosses in under a second. Not built |

Other changes, each for one observation:

| Observation | Change |
| --- | --- |
| Frames of many clients do not amortize | A frame costs 12 units, up to 100 frames a second for each sender |
| Machines whose link carried 120,000 to 200,000 puts/s were estimated at 850,000 | A node that is not on loopback assumes half of 1 Gbit/s ([fleet.md](../measurements/fleet.md)), or 2.5 times what it has carried for 3 s. A faster link costs an early spread; a slower guess would cost the sale |
| Under a flood, groups that had served 10,000/s reported 2,000, and shed their background routes | Throughput under a surge does not lower the capacity below the load just before it |
| Targets that shed while importing kept a low capacity, so their pieces moved again | Congestion counts only after 2.5 s during a handoff, and is forgotten at its end |
| Cold reads after a preload were relieved only after 2.7 s: the preload's rate protected the estimate | The proven load decays in 1 s instead of 60 |
| A step to 1.6 C went to one target, because the source served it for half a second and so raised every group's capacity | Only throughput that lasts 0.9 s raises the estimate |

## Third version

The second version stacked a regression, a floor, a ceiling and four remembered loads, and the scheduler then replaced
the result by the cluster's typical value unless it was off by a factor of four. It still priced a hold on cold keys like a
put, and a get of 32 KiB like one of 100 bytes. With a trigger on unserved work ([policy.md](policy.md)), the estimate
only has to meet ramps early, so it can be simple.

| Option | Result |
| --- | --- |
| Keep the regression on CPU time | Its error was as large as the cost that it looked for. Removed; commit 20e7920 has it |
| Time the applies and reads | Reads wait for the disk in parallel, so their summed time would call a healthy group with cold background reads full. Not built |
| **A prior, divided by counted work: frames, table lookups, written-back records, returned bytes and passed records** | Chosen. It is deterministic, so equal machines report equal values, and it runs in the seeded simulation |

On one pinned core with TLS, trials of 4 s gave 577,000 puts/s, and 486,000 operations/s of a real sale, which is
425,000 cost units (measured, one run each). The prior stayed at 500,000, and conditional writes got no price of their own.

Wrong at first: write-backs were averaged over half a second, like lookups. A checkpoint reports its records at its end,
so groups that served their load cleanly reported up to 260%, and a ramp of UUID holds had twelve more changes from second
15 on, which was its only unclean one (measured). They are now averaged over ten seconds.

Only served reads show their size, so their surcharge is scaled by offered over served load. Otherwise gets that offer
twice a link's capacity would leave a backlog of 1.4% of their load.

The bounds are one rule each, over four periods of 500 ms: the lowest throughput without congestion, and the highest
with it. Leaders that share a machine divide its cores and its link by a count from the catalog.

## A link that is full

Gets of 32 KiB ramp to 2.4 times a link of 100 Mbit/s, which is full at second 6.2 and at 1% of the estimate. Four groups, four
clients, `tc` on each node's port; measured on a shared machine, 11,731 operations a run.

| | First split, s | Failed |
| --- | --- | --- |
| A ceiling after 2 s of congestion | 9.2, 9.4, 9.4 | 313, 4,371, 765 |
| After 1 s, if the throughput stays level under a rising load | 8.0 to 8.5 | 0, 5, 6, 79, 354, 1,546 |
| **That, and a congested group samples and lists its main routes in full** | 8.4, 8.4, 8.8, 8.8 | 85, 30, 116, 95 |

The bad runs were bad cuts. A route under 2% of the estimate was not listed before the ceiling, so it seemed to have a quarter of
its load. Socket buffers hide the first second of the overload, so a few operations still fail. One period of evidence would
gain half a second, but any stall of 150 ms in a ramp would then pass for the limit. That was not built.

Write-backs were also counted for too long: a preload's kept the estimate at 43% for ten seconds, and so a sale that opened at 0.6 C
was split (measured). They are now forgotten while the group is idle.

## Still weak

- The prior and the prices come from one machine. A faster one splits earlier than it must. On a slower one a ramp is
  split only when the group falls behind: at a third of the speed, 200 ms had a p99 of 60 ms (simulated).
- A disk, or a link under 1 Gbit/s, shows nothing before the first backlog.
- Followers on the same machine are not counted.
