# Seeded searches for the open bugs that had no test

Six known issues came from simulated or single runs, and had no test. All figures here are simulated, at commit 1727d98c.

Only some seeds show these bugs, and any change to the protocol alters a seed's execution. So each test starts at a seed that shows its bug, and continues with the next ones if
that no longer does (`knownbug.FindViolation`). Each printed the same violation in 24 runs on a busy host, with `GOMAXPROCS` from 1 to 32, and took at most 4 CPU seconds.

## Bulk reads under overload

The set-up is that of `TestGoodputOfTransactionsAtThreeTimesTheCapacity`, with seeds from 1. Reads take locks below cluster version 4.

| Keys | Locks | Seeds | Goodput at or below 0.85 of the peak; the lowest | A read of over 500 ms, a second after the overload; the longest, ms |
| --- | --- | --- | --- | --- |
| 150 | Yes | 16 | 0; 1.21 | 0; 177 |
| 400 | Yes | 16 | 1; 0.76 | 3; 800 |
| 450 | Yes | 12 | 0; 0.94 | 4; 928 |
| 500 | Yes | 16 | 0; 0.94 | 2; 770 |
| 600 | Yes | 16 | 4; 0.75 | 1; 741 |
| 800 | Yes | 12 | 4; 0.67 | 1; 634 |
| 1,000 | Yes | 12 | 5; 0.73 | 1; 725 |
| 400 | No | 16 | 0; 1.29 | 0; 433 |
| 600 | No | 16 | 4; 0.79 | 0; 235 |
| 800 | No | 12 | 4; 0.77 | 1; 684 |
| 1,000 | No | 12 | 4; 0.76 | 1; 774 |

The ratios are rounded to two digits before they are counted. No read failed after the overload. The known issue had named 150 keys with locks and 400 without. Neither reproduces since
[equal reads start together](../design/overload-fairness.md#bulk-reads), but reads of over 512 keys start alone, and still lose goodput. The slow recovery was listed only below version 4, and occurs without locks too.

## Three or more hot keys

The time until 32 buyers on four clients reach 50 checkouts in 100 ms, in 32 seeds from 1. Locks give about 10.

| Hot counters | Seeds over 1 s | Longest, s |
| --- | --- | --- |
| Three | 1 | 1.2 |
| Four | 2 | 1.7 |
| Five | 3 | 1.2 |

## Stalls of a whole host

All three replicas stall together, again and again for 20 s. Each stall and each gap is uniform up to its bound. The seeds are from 0.

| Stalls up to | Gaps up to | Seeds with an election | Most elections |
| --- | --- | --- | --- |
| 2 s | 300 ms | 8 of 200 | 3 |
| 2 s | 100 ms | 2 of 30 | 2 |
| 300 ms | 100 ms | 12 of 30 | 2 |
| 2 s; 300 ms | 30 ms | 0 of 30 each | 0 |

## What the simulation does not show

**A failover's backlog near capacity.** A leader was paused at 80, 90, 95, 98 and 100% of an artificial capacity, with four seeds each: the source's and the target's during a move of all keys,
and the hot one at the start of a sale on three groups. None of the 60 runs failed an operation, and the longest took 289 ms. The simulation charges no processor time for the shed
requests that [delay a real leader](../design/failure-detection.md#review), so `benchmarks/silent/run.py` remains the test.

**The memory of `FEED.READ`.** The [excess](../bugs/redis/feed-read-exceeds-budget.md#the-causes) is mostly garbage and code pages, which a test of the accounting cannot assert. A [benchmark](../bugs/redis/feed-read-exceeds-budget.md#the-benchmark) now shows it.
