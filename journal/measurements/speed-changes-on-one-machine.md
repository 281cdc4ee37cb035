# The changes for the sale's speed, on one machine

All figures are measured on 32-core AMD EPYC virtual machines that ran nothing else, with one disk, TLS but for the Redis rows, and one core a node. Each series had a new machine.
Builds took turns after an unmeasured warm-up. Each list is in the order of its runs, no run is left out, and every check of answers passed.
Steal is the mean number of cores that waited for the host. Each build used its own load generator, unless a row says otherwise.

| Name | Command |
| --- | --- |
| Puts, gets, holds | `bin/bench -hollowbrook bin/hollowbrook -secure -systems hollowbrook -duration 3s`, with the [flags of the manual](../../docs/reference/performance.md#peaks-of-one-group). `latency` ran for 2 s |
| `SET`, `GET` | `go run ./benchmarks/valkey -warm-up 1s -duration 2s -systems 1 -loads 256x32 -workload set`, or `get` |
| `GETDEL` | The same with `-loads 8x1000` and a workload that is not in the tree: each connection alternates `SET k` and `GETDEL k` on 1,000 keys, and checks each value |
| Light load | `go run ./benchmarks/normalload -callers 1 -duration 2s` |
| Sale | `benchmarks/sales/run.sh sale-step 450000 --duration 7s --threads 13 --check` |
| Checkouts | `hollowbrook workload run scenarios/transactions/checkout.yaml --rate-scale RATE --groups 3 --cpus 0-8 --duration 6s --check`, which includes a ramp of 2 s |
| 4 KiB value | `go run ./benchmarks/reads -workloads map -gateways 4 -duration 3s` |

## Against the build before them

Rates are in thousands a second. The steal was at most 0.2 where no row states it.

| Figure | 0ef2edf9 | f66c9f5d |
| --- | --- | --- |
| Puts | 764; 601; 689 | 588; 564; 647 |
| Gets | 1,944; 1,769; 2,249 | 1,900; 1,880; 1,835 |
| Holds of four seats | 93.0; 93.6; 89.8 | 68.9; 90.7; 81.8 |
| One client's put, p50 in ms | 0.70; 0.81; 0.86 | 0.74; 0.92; 0.77 |
| Its p99 | 1.00; 1.20; 1.30 | 1.06; 1.44; 1.26 |
| `SET` | 736; 608; 600 | 658; 624; 739 |
| `GET` | 1,585; 1,155; 1,220 | 1,189; 1,211; 1,346 |
| Its steal | 0; 1.2; 0.2 | 0.9; 0.7; 0.2 |
| `SET` and `GETDEL` | 437; 373; 421 | 371; 305; 539 |
| Light load: p50, ms | 2.33; 2.30; 2.11 | 2.17; 2.25; 2.15 |
| Its p99 | 4.5; 4.3; 3.6 | 4.0; 4.6; 3.7 |
| Its CPU for an operation in storage, µs | 105; 103; 96 | 110; 106; 102 |
| In all processes | 240; 230; 218 | 242; 237; 232 |
| A lone caller's p50, ms | 0.74; 0.86; 0.60 | 0.72; 1.02; 0.64 |
| Sale: failed of 3.6 million | 0; 0; 0 | 0; 0; 0 |
| Its relief, ms | 200; 600; 200 | 400; 600; 300 |
| Its worst second's p99, ms | 150; 231; 76 | 187; 179; 101 |
| Its steal | 0; 1.8; 0 | 0.9; 1.0; 0 |

Four medians are worse than the earlier range. Those of `GETDEL` and of the light load's CPU in storage exceed it by under 1%, and were not repeated.
**Those of puts and holds were not confirmed** by six more runs of each server, in a random order, with the newest build's generator for all. The steal was at most 0.3.

| Server | Puts | Median | Holds | Median |
| --- | --- | --- | --- | --- |
| 0ef2edf9 | 469; 730; 580; 564; 625; 603 | 591 | 65.6; 74.2; 66.2; 62.3; 89.8; 85.3 | 70.2 |
| 40017d85 | 496; 553; 519; 529; 723; 626 | 541 | | |
| eb466ffa | 454; 765; 545; 531; 570; 568 | 556 | | |
| eb05e4a1 for puts, aebefba6 for holds | 538; 597; 595; 515; 610; 592 | 594 | 72.1; 76.4; 71.1; 76.4; 82.3; 82.2 | 76.4 |

One build's runs differ by up to 1.7 times without any steal, so these series cannot show a cost of 10%.

## Against release 0.3.0

| Figure | 0f65ad04 | eb05e4a1 |
| --- | --- | --- |
| Sale: failed of 3.6 million | 1,288,964; 0; 0 | 0; 244,274; 0 |
| Its relief, ms | None; 400; 600 | None; none; 300 |
| Its worst second's p99, ms | 1,000; 200; 222 | 328; 1,000; 148 |
| Its steal | 6.9; 0; 0.9 | 1.9; 4.1; 0.4 |
| Checkouts at 130,000/s: failed of 652,217 | 0; 0; 0 | 0; 0; 0 |
| Their p50, ms | 143; 8; 8 | 36; 16; 103 |
| Their p99 | 573; 78; 184 | 416; 208; 403 |
| Checkouts at 260,000/s: failed of 1,303,181 | 364,748; 389,495; 363,517 | 606,344; 425,922; 387,173 |
| 4 KiB value: reads/s, with the later generator for both | 166,229; 157,312; 162,667 | 217,963; 255,893; 266,560 |
| Those that reach the leader | 167,747; 159,067; 163,940 | 2,590; 3,111; 3,278 |
| The leader's cores | 1.01; 1.01; 1.01 | 0.64; 0.69; 0.66 |

The steal was at most 0.4 outside the sales, which it makes incomparable. The reads met their target of 250,000 in two of three runs; the first had that steal of 0.4.

The peak of puts is below the 785,000 and 804,000 of [an earlier day](third-release.md), but so is that of 0.3.0 in turn with it:

| Build | Puts, in thousands a second | Median | Steal |
| --- | --- | --- | --- |
| 0f65ad04 | 594; 446; 349; 587; 684; 520 | 554 | 0; 0.6; 1.9; 0.1; 0; 0.5 |
| 75d08e59 | 700; 413; 419; 735; 528; 597 | 563 | 0; 1.1; 1.5; 0; 0.3; 0.2 |

**An overloaded stock fails more checkouts than on 0.3.0,** in all three pairs at 260,000/s and in six more rounds, in a random order and without steal:

| Build | Failed, in thousands of 1,303 | Median | Successes in the worst second at the full rate, in thousands |
| --- | --- | --- | --- |
| 0f65ad04 | 315; 209; 412; 268; 214; 200 | 241 | 119; 140; 94; 110; 131; 122 |
| 0ef2edf9 | 466; 330; 463; 264; 406; 323 | 368 | 75; 131; 81; 104; 98; 111 |
| aebefba6 | 369; 496; 479; 406; 295; 375 | 391 | 119; 50; 52; 82; 80; 102 |

Most of the difference precedes the changes for speed. A [later profile](../bugs/transactions/steps-decoded-five-times.md) found a cause. The generator, which differs between the builds, is not excluded:
it was late for one second in two runs of each later build.

## Against the first working version

Both played the `scenarios/step.yaml` of 6efcb96 with `--rate-scale 5 --duration 8s --check` on six groups: a step to 1 million puts/s, [as before](third-release.md). Each used its own generator.

| Figure | 6efcb96 | aebefba6 |
| --- | --- | --- |
| Failed of 3 million | 239,982; 160,049; 27,616 | 0; 0; 0 |
| Failed of 800,000 on other keys | 1,023; 129; 2 | 0; 0; 0 |
| p99 of the whole sale, ms | 1,000; 1,000; 913 | 63; 89; 84 |
| Steal | 2.9; 2.2; 0.1 | 0.9; 0.2; 0 |

Only the last pair had an equal steal. The earlier generator was late for one second of each run.
