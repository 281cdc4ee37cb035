# Measuring a group's capacity

## Problem

The policy needs load over capacity, before saturation and without an operator's number. Processor use does not give it.
Measured on one pinned core, with a ramp of 128-byte puts:

| Puts/s | Processor | Rounds/s | Mean latency |
| --- | --- | --- | --- |
| 16,000 | 85% | 2,070 | 1.6 ms |
| 267,000 | 90% | 1,315 | 3.0 ms |
| 471,000 | 91% | 1,363 | 3.2 ms |
| 565,000 offered, 364,000 served | 97% | 507 | 29 ms |

Latency gives almost no warning either. The end is a cliff, and throughput beyond it varied from 364,000 to 964,000 a second.

## First version

A ridge regression of processor time on exchanges and served cost; capacity = 0.75 / marginal cost. Prompt service meant at most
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

## Still weak

- The prior (1.3 µs) and the clamp come from one machine. A much faster one splits earlier than it must.
- If the network or disk is the limit, nothing shows it before the first shedding, so the first ramp on such a group is met late.
- A new leader starts from the prior.
