# The figures of commit 900638e

These are the runs behind [Performance](../../docs/reference/performance.md), which has the machine and the commands. Every figure is measured.
Lists are in the order of the runs. [first-figures.md](first-figures.md) has the figures of commit 20e7920.

## Steps, against 20e7920

The two commits alternated five times after one warm-up each, on a new cluster of six groups with TLS. Each used its own load generator and
the scenario files of 900638e. The step is at second 3 of 8. The host was quiet: the processors waited under 1% of the time that they ran.
Every history check passed. The scales, 580,000 and 450,000, come from the calibration in [relief.md](../design/relief.md#results). A p99 of 1,000 ms is the timeout.

| Puts, 1,160,000/s; 5.8 million operations | 20e7920 | 900638e |
| --- | --- | --- |
| Failed | 0, 0, 3,171, 0, 2,712 | none |
| First decision, ms after the step | 587, 568, 587, 574, 570 | 64, 75, 49, 60, 41 |
| `time_to_relief_ms` | 1,100, 1,100, 1,200, 1,000, 1,200 | 100, 100, 100, 100, 100 |
| First 100 ms with a p99 of at most 50 ms | 1,100, 1,200, 1,300, 1,100, 1,300 | 200, 200, 200, 200, 100 |
| Highest p99 of 100 ms | 758, 742, 1,000, 582, 1,000 | 122, 137, 111, 125, 101 |
| The same for the other keys | 545, 549, 465, 388, 482 | 68, 77, 60, 70, 53 |
| Seconds that were not clean | 2, 2, 2, 1, 2 | 1, 1, 1, 1, 1 |
| Seconds in which the generator was late | 0, 1, 0, 0, 0 | none |
| Warm-up: failed; relief; highest p99 | 745,462 and 9,329 on other keys; none; 1,000 | 0; 100; 116 |

| Sale, 900,000/s; 4.5 million operations | 20e7920 | 900638e |
| --- | --- | --- |
| Failed | 11,669, 33,724, 24,139, 16,842, 31,271 | none |
| First decision, ms after the step | 637, 625, 564, 601, 487 | 71, 35, 31, 43, 35 |
| `time_to_relief_ms` | 1,600, 1,700, 1,600, 1,600, 1,600 | 1,400, 1,000, 200, 200, 200 |
| First 100 ms with a p99 of at most 50 ms | 1,700, 1,700, 1,700, 1,700, 1,600 | 300, 200, 200, 200, 200 |
| Highest p99 of 100 ms | 1,000 in each | 194, 127, 149, 169, 149 |
| The same for the other keys | 408, 566, 392, 416, 431 | 84, 62, 68, 100, 78 |
| Seconds that were not clean | 2 in each | 2, 1, 1, 1, 1 |
| Seconds in which the generator was late | 0, 1, 1, 0, 1 | 1, 2, 0, 1, 0 |
| Warm-up: failed; relief; highest p99 | 14,139; 1,600; 1,000 | 0; 1,500; 128 |

`time_to_relief_ms` tests whole seconds that start at each 100 ms. It can thus precede the first clean 100 ms, as with the puts, where the manual
quotes the later figure. It also counts a relapse, as in the sale's first two runs. The p99 in ms of each 100 ms after the step, at 900638e:

| Run | Puts | Sale |
| --- | --- | --- |
| 1 | 122 83 23 14 12 19 15 41 47 17 | 194 155 93 38 39 50 40 36 45 63 |
| 2 | 137 91 35 11 15 15 18 22 13 19 | 127 73 44 32 43 38 38 44 64 67 |
| 3 | 111 65 20 16 12 12 12 14 33 32 | 149 83 34 37 37 40 42 44 22 40 |
| 4 | 125 75 25 12 19 17 9 11 15 8 | 169 95 37 35 44 39 31 26 19 30 |
| 5 | 101 45 14 11 10 13 14 9 9 10 | 149 78 39 37 40 39 28 23 29 44 |

## Three runs on a busy host

These ran only 900638e, on a new machine without a warm-up, each row in turn. The host withheld much processor time, and etcd varied with it.
So they show neither a gain nor a loss against 20e7920. The wait is known only for a whole run, not for each row.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Wait for the host, of the processor time used | 19% | 7% | 5% |
| C held for 10 s, puts/s | 210,097 | 314,675 | 603,333 |
| Puts/s, closed loop (p99 ms) | 357,141 (46) | 558,769 (32) | 754,786 (23) |
| etcd's; ratio | 6,993 (41); 51 | 6,982 (52); 80 | 12,786 (46); 59 |
| Gets/s, closed loop (p99 ms) | 1,387,442 (27) | 1,481,705 (24) | 2,443,827 (15) |
| etcd's; ratio | 9,905 (31); 140 | 14,712 (38); 101 | 20,322 (31); 120 |
| Sale at 1,500,000/s: failed of 30 million | 2,361,274 | 0 | 0 |
| Its clean seconds of 25; worst second's p99 | 1; 1,000 ms | 22; 106 ms | 18; 175 ms |
| Its seconds with a late generator | 14 | 1 | 3 |
| Five kills: median and longest gap; failed | 63 and 106 ms; 0 | 62 and 104 ms; 0 | 84 and 135 ms; 0 |
| `SET`s/s, Valkey 9.1.0 and one group: 256 × 1 | 18,313; 53,466 | 19,786; 76,276 | 14,732; 52,836 |
| 1,024 × 1 | 26,330; 162,374 | 35,520; 172,923 | 26,347; 139,398 |
| 64 × 32 | 129,648; 306,112 | 198,608; 375,696 | 187,536; 320,320 |
| 256 × 32 | 171,808; 457,664 | 241,312; 714,880 | 196,464; 496,816 |

Because C varied so much, the calibration alone was repeated three times on another machine, whose processors waited under 0.1%. It gave
529,801 and 585,941 puts/s. The run between those was stopped after 55 s without a result, when 648,030 had just had a slow ninth second.

## Closed loop, against 20e7920

One group with TLS, three alternating runs, at commit d866050. Operations/s, with the p99 in ms in parentheses.

| | 20e7920 | d866050 |
| --- | --- | --- |
| Puts | 446,895 (36), 530,103 (31), 460,300 (33) | 590,165 (28), 568,506 (32), 697,186 (21) |
| Gets | 1,942,971 (20), 2,203,837 (20), 1,605,453 (21) | 2,032,653 (18), 2,037,446 (17), 2,327,640 (16) |
| Increments of one key | 1,451,470 (24), 1,296,210 (19), 909,727 (44) | 1,156,536 (26), 1,176,758 (25), 1,308,254 (22) |
| One client's put, p50/p99 in ms | 0.75/1.06, 0.95/1.53, 0.84/1.31 | 0.64/0.99, 0.71/1.11, 0.78/1.13 |
| Gets, four cores | 5,422,477, 5,959,276, 5,542,074 | 5,542,112, 5,242,341, 5,425,497 |
| Puts over 10 million keys, four cores | 562,186 (109), 1,026,803 (58), 988,056 (50) | 767,419 (72), 802,515 (70), 799,841 (72) |

Only the puts' gain exceeds the ranges. The median of the last row is **19% lower**. With four cores, the gets' clients went from 36 to 49% of
their cores to 76 to 79%, and are now the limit.

## Against the targets

Only the first three rows rest on the runs above. The others are from the linked entries, mostly of one run on an earlier commit.

| Case | Target | Verdict |
| --- | --- | --- |
| Step to 2 C, puts | Relief in 150 ms; no 100 ms with a p99 over 120 ms | Relief is met by `time_to_relief_ms`, but **missed** in four runs by the first clean 100 ms, whose resolution is too coarse for this target. The p99 is **missed** in three runs, by up to 17 ms |
| Step to 2 C, a sale | Median 250 ms, worst 500 ms; p99 200 ms; none fails | The worst is **missed** (1.4 s); the rest is met. The step is 1.7 times the mix's rate in a hold of 2 s |
| Sale capacity | Every second clean at 90% of a split by hand | **Not shown**: no run at 1,500,000/s was clean throughout, and a split by hand was not run |
| Step on cold keys | None fails; relief in 1.5 s | **Missed** ([cold-sale.md](cold-sale.md)) |
| Ramps: cold keys, new UUID holds, large values | None fails | Met in the last runs; one UUID run on a busy host failed 36,000 ([relief.md](../design/relief.md#results)) |
| Ramp during a move | None fails | **Missed**: about a third fail ([policy.md](../design/policy.md#on-real-processes)) |
| Holds of new UUID keys for five minutes | 0.35 of the puts' C | **Not shown**: [new-keys.md](../design/new-keys.md) measures only the store's cost |
| A counter with idempotency keys for 12 minutes | Clean at 0.4 | **Missed** with the default memory ([new-keys.md](../design/new-keys.md#what-remained)) |
| Scans among changing holds | Clean at 60,000/s | **Missed**: not clean at 40,000/s on a busy machine ([scan-cache.md](../design/scan-cache.md)) |
| Every group saturated | No more failures than with a paused scheduler | The scheduler changes nothing; the noise exceeds any difference ([policy.md](../design/policy.md#on-real-processes)) |
| An event at twice the cluster's capacity | Other keys stay clean | **Missed**: p99 51 to 66 ms, though none fails ([policy.md](../design/policy.md#on-real-processes)) |

[Scale](../../docs/reference/scale.md) has the fleet's figures.

## The earlier comparison with Valkey

This was the manual's table before these runs, by the same method. Six groups were not measured again.

| Connections × pipeline | Valkey | One group | Ratio | Six groups, splitter on | Ratio |
| --- | --- | --- | --- | --- | --- |
| 256 × 1 | 17,100 (16,900–18,600) | 70,100 (63,300–72,600) | 4.1 | 82,900 (77,300–98,500) | 4.9 |
| 1,024 × 1 | 33,500 (19,500–34,200) | 190,000 (159,000–214,000) | 5.7 | 205,000 (194,000–224,000) | 6.1 |
| 64 × 32 | 152,000 (81,000–177,000) | 387,000 (385,000–481,000) | 2.5 | 398,000 (336,000–462,000) | 2.6 |
| 256 × 32 | 237,000 (227,000–242,000) | 679,000 (506,000–685,000) | 2.9 | 614,000 (591,000–646,000) | 2.6 |

At 256 × 32, p99 was 62 to 70 ms for Valkey, 27 to 46 ms for one group and 20 to 21 ms for six. Six
groups carry about as much as one here, and the benchmark does not record how far the scheduler spread
the keys. All 18 nodes share one disk. With four cores and I/O threads, Valkey reached 14,000 to
54,000 at 1,024 × 1 and 118,000 to 135,000 at 256 × 32.
