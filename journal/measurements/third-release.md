# The runs for release 0.3.0

All figures are measured on a 32-core AMD EPYC virtual machine that ran nothing else, with one disk. The [manual](../../docs/reference/performance.md) has the method and
the commands. Each list is in the order of its runs, and no run is left out. Every check of answers passed.

The host had other tenants. "Steal" is the mean number of the 32 cores that waited for it during a run, from `/proc/stat`.

## Faults, overload and feeds (1727d98c)

Up to four clusters ran side by side, on disjoint cores and with staggered starts, so they shared the disk and may have caused some of the steal. The cases took turns.

### Silent faults

One group had 8 cores with its catalog and generator, a handoff 10 and a sale 16. The sales had `--sale-rate 900000`.

| Case | Steal | Write gap, ms | New leader, ms | Split, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| `pause` | 0.0; 0.3; 3.8; 0.8; 3.2; 3.0; 2.3; 1.4; 1.7; 0.9 | 123; 132; 190; 132; 147; 138; 141; 140; 146; 138 | 99; 95; 109; 100; 105; 103; 102; 99; 106; 99 |  | 0; 0; 129,542; 0; 70,637; 28,109; 0; 0; 0; 0 |
| `pause-behind-gateway` | 0.1; 1.3; 4.3; 1.2; 4.3; 3.7; 2.9; 2.0; 2.1; 1.1 | 137; 158; 248; 134; 225; 289; 160; 147; 191; 138 | 95; 100; 116; 104; 111; 110; 106; 109; 109; 104 |  | 0; 0; 389,388; 0; 497,632; 584,166; 0; 0; 0; 0 |
| `isolate` | 0.1; 2.3; 4.0; 1.3; 4.2; 4.0; 2.9; 2.2; 2.4; 1.1 | 122; 151; 151; 123; 169; 204; 150; 138; 139; 148 | 98; 105; 108; 98; 113; 131; 120; 101; 106; 101 |  | 0; 0; 250,061; 0; 212,250; 536,703; 0; 0; 0; 0 |
| `cut-clients` | 0.0; 3.4; 3.0; 0.4; 3.1; 2.5; 2.1; 1.1; 1.7; 0.4 | 248; 432; 349; 260; 277; 355; 251; 277; 262; 274 |  |  | 0; 0; 0; 0; 0; 0; 0; 0; 0; 0 |
| `cut-replies` | 0.1; 3.7; 2.7; 0.1; 2.6; 2.3; 1.5; 0.6; 1.6; 0.1 | 247; 302; 292; 280; 356; 404; 293; 283; 289; 261 |  |  | 0; 0; 0; 0; 0; 0; 0; 0; 0; 0 |
| `delay-30` | 0.1; 3.9; 2.6; 1.4; 3.7; 3.2; 2.1; 1.0; 1.9; 0.2 | 45; 167; 93; 52; 85; 128; 51; 52; 48; 62 |  |  | 0; 360,586; 0; 0; 0; 0; 0; 0; 0; 0 |
| `delay-60` | 0.2; 4.2; 1.7; 2.5; 3.8; 3.4; 2.6; 1.5; 2.5; 0.2 | 130; 172; 78; 177; 142; 131; 95; 109; 89; 107 |  |  | 0; 401,616; 0; 325,610; 316,824; 120,223; 0; 56,008; 0; 0 |
| `throttle-50` | 0.2; 4.1; 1.1; 3.4; 4.3; 3.6; 2.7; 1.7; 2.4; 0.2 | 352; 257; 401; 433; 269; 213; 269; 202; 194; 272 | 566; 279; 461; 320; 271; 327; 473; 323; 102; 263 |  | 0; 257,776; 0; 453,005; 534,949; 310,551; 242,063; 0; 30,482; 0 |
| `throttle-200` | 0.3; 3.7; 0.3; 3.9; 3.4; 3.0; 2.3; 1.6; 2.2; 0.2 | 120; 176; 125; 176; 173; 168; 139; 117; 184; 123 | 97; 108; 101; 119; 103; 112; 99; 94; 108; 96 |  | 0; 340,586; 0; 407,028; 0; 0; 0; 0; 0; 0 |
| `cut-gateway` | 0.9; 4.2; 0.8; 3.8; 3.4; 2.8; 2.1; 2.0; 1.4; 0.1 | 226; 253; 225; 251; 238; 233; 231; 236; 238; 226 |  |  | 0; 0; 0; 0; 0; 0; 0; 0; 0; 0 |
| `pause-source` | 0.0; 0.0; 0.0; 1.4; 1.6; 0.0; 0.0; 0.2; 0.1; 0.0 | 27; 158; 233; 238; 196; 169; 179; 166; 163; 165 | 93; 92; 95; 102; 99; 93; 95; 102; 94; 94 |  | 0; 0; 0; 0; 0; 0; 0; 0; 0; 0 |
| `pause-target` | 0.0; 0.0; 0.2; 1.6; 1.1; 0.0; 0.0; 0.2; 0.1; 0.0 | 156; 172; 160; 98; 108; 164; 101; 95; 167; 95 | 126; 127; 126; 194; 197; 131; 190; 193; 138; 193 |  | 0; 0; 0; 0; 0; 0; 0; 0; 0; 0 |
| `isolate-source` | 0.0; 0.0; 0.6; 1.5; 0.7; 0.0; 0.0; 0.1; 0.0; 0.0 | 24; 24; 144; 179; 34; 28; 155; 179; 176; 35 | 95; 95; 99; 96; 96; 98; 99; 102; 100; 100 |  | 0; 0; 0; 0; 0; 0; 0; 0; 0; 0 |
| `isolate-target` | 0.0; 0.0; 1.2; 1.9; 0.1; 0.0; 0.1; 0.1; 0.0; 0.0 | 162; 165; 207; 179; 171; 164; 232; 170; 88; 200 | 130; 130; 138; 139; 129; 129; 135; 139; 201; 137 |  | 0; 0; 0; 114,552; 0; 0; 0; 0; 0; 0 |
| `sale-hot-leader` | 0.0; 1.0; 2.5; 0.7; 3.4; 0.7; 0.2; 0.1; 1.6; 4.0 | 144; 146; 168; 164; 316; 164; 138; 177; 176; 230 | 93; 92; 94; 92; 96; 93; 91; 93; 95; 97 | 173; 174; 170; 159; 173; 179; 158; 167; 193; 205 | 0; 0; 0; 0; 293,518; 0; 0; 0; 0; 411,157 |
| `sale-catalog` | 0.0; 0.0; 1.8; 1.2; 2.0; 0.9; 0.0; 1.0; 3.3; 4.3 | 50; 70; 58; 148; 84; 69; 66; 139; 109; 121 | 125; 179; 146; 193; 192; 155; 177; 216; 210; 174 | 193; 254; 257; 292; 269; 230; 241; 302; 308; 245 | 0; 0; 0; 0; 0; 0; 0; 0; 774,091; 737,940 |
| `sale-cut-catalog` | 0.0; 0.1; 2.2; 3.4; 1.3; 1.5; 0.0; 2.0; 4.4; 3.7 | 49; 69; 92; 149; 56; 95; 65; 73; 106; 101 |  | 51; 48; 91; 42; 42; 46; 42; 52; 59; 66 | 0; 0; 0; 635,711; 0; 0; 0; 0; 509,072; 268,871 |
| `sale-cut-targets` | 0.9; 1.5; 2.5; 4.2; 0.9; 1.2; 0.0; 1.3; 4.3; 3.6 | 60; 121; 56; 115; 70; 61; 66; 53; 109; 179 |  | 51; 66; 45; 40; 56; 62; 35; 53; 71; 91 | 0; 247,837; 0; 581,534; 0; 0; 0; 0; 468,175; 666,897 |
| `cut-inbound` | 0.0 | 202 | 170 |  | 0 |
| `cut-many-clients` | 0.3; 0.0 | 1,300; 702 | 903; 599 |  | 17,671; 2,156 |
| `pause-many-clients` | 0.2; 0.0 | 367; 414 | 287; 283 |  | 0; 0 |

**Failures follow the steal.** Of the first 180 trials, none of 93 with a steal below 1.5 failed an operation, 6 of 47 below 3 did, and 29 of the other 40. These bounds were chosen after
the runs, and the only control without a fault was the warm-up: `sale` at 1,200,000/s alone on 24 cores failed nothing, at a steal of 0.3.
An earlier build also failed operations [on a host without contention](earlier-figures.md#silent-faults), in moves and at 1,200,000/s.

No trial had a second election. `delay-30`, `delay-60` and the five cuts from clients, gateways and leaders had none. In the six trials of a source with a gap below 40 ms, the handoff
had probably ended before the fault took effect. `quotas`, `saturated` and `starved` did not run.

### Overload

`overload.py KIND --node-cpus CPU`: all nodes on one core, and the rest on seven. The peak is the best second of a ramp without a failure and with a p99 of at most 100 ms.
The burst offers three times that. The steal was 0 to 1.2, 0.3 to 0.6 and 2.1 to 4.1 in the three rounds.

| Kind | Peak/s | Best second of the ramp | Goodput over the peak | p99 before, ms | p99 1 s after, ms |
| --- | --- | --- | --- | --- | --- |
| `put` | 260,346; 180,250; 140,291 | 378,586; 260,346; 260,346 | 1.03*; 1.34; 1.02* | 16; 32; 28 | 15; 10; 46 |
| `hold` | 149,918; 109,905; 109,905 | 189,468; 169,252; 130,581 | 0.72*; 1.08*; 0.75* | 11; 16; 33 | 21; 24; 68 |
| `one-phase` | 26,944; 21,129; 21,129 | 38,851; 38,851; 33,066 | 0.78; 1.00; 0.78 | 11; 17; 46 | 55; 14; 23 |
| `two-phase` | 10,044; 1,976; 1,976 | 18,590; 14,246; 10,044 | 1.26*; 2.97; 2.97 | 40; 24; 79 | 58; 14; 38 |
| `cross-group-read` | 44,898; 44,898; 14,936 | 57,966; 55,529; 44,795 | 0.78*; 0.86*; 2.27* | 44; 35; 24 | 1,000, and 660 fail; 39; 25 |
| `checkout` | 4,482; 4,482; 1,543 | 13,364; 12,861; 8,998 | 1.49*; 2.35; 3.02 | 98; 77; 77 | 65; 27; 18 |
| `idempotent-checkout` | 1,543; 4,482; 1,543 | 9,903; 9,868; 7,368 | 3.02; 1.91; 3.02 | 102; 42; 98 | 51; 32; 16 |
| `two-counters` | 2,940; 2,940; 0 | 5,957; 8,414; 5,307 | 1.94; 2.52; no burst | 82; 39 | 63; 74 |

\* The generator was late.

A ratio near 3 means that the burst was no overload. Six or nine nodes on one core exceed 100 ms far below their capacity, so the peaks of the transactions across groups are too low.
Against the best second, the runs that did overload kept 0.55 to 0.93 for puts, 0.57 to 0.70 for holds, 0.50 to 0.54 on one group, 0.68 on two,
0.60 to 0.76 for reads, and 0.50 to 0.96 for checkouts. So the target of 0.85 is missed by either definition.

### The scheduler's effect

`goodput.sh` with `FLAGS='--duration 6s'`, which includes a ramp of 2 s. Each pair ran on 16 cores, at a steal of at most 0.1, but for the last pairs of the last two rows (1.1 and 1.3).

| Sale | Paused, per second | On | Changes of routes |
| --- | --- | --- | --- |
| `checkout:130000` | 108,703 three times | The same | 0 |
| `checkout-two-counters:100000` | 83,101 three times | The same | 0 |
| `checkout-sections:220000` | 183,612 three times | 183,612; 183,612; 183,312 | 3 |
| `checkout-neighbors:80000` | 266,737; 266,558; 199,421 | 266,916; 266,512; 266,745 | 3 |

Operations failed only in the runs with 183,312 and 199,421. So these rates show that the scheduler does no harm below capacity, and nothing about overload.

### Feeds

Without TLS, on 16 cores each.

| Figure | Three runs | Steal |
| --- | --- | --- |
| `Watch` through three splits: puts/s | 308,768; 251,744; 299,856 | 5.0; 6.8; 4.3 |
| From the acknowledgement, p50 and p99 in ms | 5.0, 28.7; 6.1, 40.8; 4.5, 21.2 | |
| From the submission | 27.7, 72.2; 38.3, 86.6; 21.4, 54.4 | |
| etcd's watch: events/s, with 256 puts in flight | 5,431; 6,841; 7,361. It kept up, so the puts are its limit | 3.7; 2.1; 1.5 |
| 9,990 subscribers on two gateway cores, p50 and p99 in ms | 226, 415; 154, 233; 125, 220 | 4.6; 2.3; 1.3 |
| Promotion: puts/s | 182,837; 303,755; 300,565 | 5.8; 3.4; 1.2 |
| Its loss and its duration, s | 0.29, 0.11; 0.15, 0.09; 0.43, 0.07 | |

On a busy host, one gateway core had given the subscribers a p99 of 744 ms, and an [unpinned gateway](feeds.md#latency) 49 to 70 ms.

### A user at ten times its rate

Five alternations of 3 s for each path, with the three paths side by side, at a falling steal whose mean was 3.7. The flooder had 4 cores, and the rest 6.

| Path | The other user's p99 at the rate, ms | At ten times the rate | Medians |
| --- | --- | --- | --- |
| Direct | 20.3; 14.1; 15.5; 9.6; 5.9 | 15.4; 15.0; 13.2; 9.9; 14.2 | +1% |
| Relay | 21.3; 14.2; 15.2; 9.0; 6.8 | 18.6; 15.5; 12.4; 11.0; 16.6 | +9% |
| Redis | 22.3; 17.1; 18.2; 12.1; 7.4 | 18.1; 16.2; 13.7; 6.3; 9.0 | −20% |

The flooder was served within 2% of its rate, and no route changed. The noise exceeds 10%. In the last pairs, which had the lowest p99 at the rate, it rose by 141%, 145% and 21%.
With the [earlier runs](../design/named-users.md#what-the-excess-costs-others), the target counts as missed.

## In turn with 0.2.0 (49a0a6b0)

One cluster ran at a time, after one warm-up sale that failed nothing and had its relief after 200 ms. Three rounds were planned. The steal was at most 0.4 in the first, and in the second until
its ramps of checkouts. From there on it was up to 9.7, and every system was up to ten times slower. The time ran out in the third round, so the later rows have two runs.

| Figure | 0.2.0 | New | etcd 3.7.4 or Valkey 9.1.0 | Steal in the new build's runs |
| --- | --- | --- | --- | --- |
| Puts/s | 828,458; 836,213; 85,087 | 784,858; 804,095; 91,227 | 10,990; 14,337; 1,809 | 0; 0; 1.8 |
| Gets/s | 2,014,300; 2,379,271; 462,494 | 1,806,833; 2,478,479; 466,996 | 21,404; 25,094; 3,049 | 0; 0; 1.5 |
| Holds of four seats a second | 83,063; 99,027; 17,213 | 72,157; 94,110; 17,282 | 5,829; 6,157; 954 | 0; 0; 0.8 |
| Their p99, ms | 47; 35; 277 | 57; 29; 244 | 46; 49; 134 | |
| One client's put, p50 in ms | 0.78; 0.61; 4.26 | 0.81; 0.68; 6.16 | 1.38; 1.08; 10.03 | 0; 0; 1.2 |
| Its p99 | 1.24; 0.85; 9.50 | 1.16; 1.00; 12.39 | 2.46; 1.80; 22.81 | |
| Step to 900,000/s: failed of 3.6 million | 0; 0; 3,203,997 | 0; 0; 3,238,403 | | 0.3; 1.9; 5.9 (0.2.0: 0.4; 0.1; 6.6) |
| Its relief, ms | 200; 100; none | 400; 700; none | | |
| Its worst second's p99, ms | 94; 74; 1,000 | 184; 186; 1,000 | | |
| Cold step: failed of 600,000 | | 0; 162; 581,411 | | 0; 0; 4.9 |
| Its worst second's p99, ms | | 561; 774; 1,000 | | |
| 110,000 checkouts/s of one stock, scheduler on: successes/s* | 63,119; 67,552; 25,386 | 109,174; 110,085; 29,317 | | 0; 0; 2.0 |
| Two hot keys on different groups, per second* | 293; 307; 278 | 50,536; 39,615 | | 0; 0.2 |
| An idempotency key, the seat first and a hot stock* | 291; 306; 302 | 62,220; 62,555 | | 0; 0.2 |
| `overload.py two-counters`: peak, best second | | 44,776, 60,678; 4,947, 23,215 | | 0.2; 9.6 |
| `overload.py idempotent-checkout`, side by side with that | | 65,374, 85,410; 5,007, 25,069 | | 0.2; 9.3 |
| Stock script, 1 gateway | | 85,264; 49,728 | 24,362; 13,292 | 0; 1.9 |
| 16 gateways | 9,824; timed out | 96,910; 39,686 | | 0; 3.1 |
| Checkout script, 1 gateway | | 36,278; 7,114 | 15,872; 10,770 | 0; 2.6 |
| 16 gateways | | 33,458; 28,246 | | 0; 0.2 (Valkey: 0; 1.0) |
| 100 computed keys, p50 in ms | | 1.70; 1.45 | 0.29; 0.27 | 0; 0 |
| `SET`s/s, 1,024 × 1 | 229,742; 21,784 | 225,002; 23,888 | 41,094; 8,026 | 0; 6.1 |
| 256 × 32 | 690,288; 86,992 | 667,472; 83,808 | 305,280; 65,232 | |
| `GET`s/s of one core | | 66,905; 18,578 | 72,953; 18,490 | 0; 1.0 |
| With TLS | | 59,856; 11,807 | 54,200; 10,608 | 0; 1.4 |
| Gets/s of one key through 8 gateways | 2,455,136; 2,341,664 | 2,467,648; 1,208,128 | | 0.2; 1.2 (0.2.0: 0; 0.4) |
| The leader's cores | 1.03; 1.03 | 0.84; 0.67, for 5,198 and 1,998 reads/s | | |
| Distinct gets/s through 8 gateways | 2,016,608; 1,021,632 | 1,586,816; 1,842,144 | | |
| Gets/s of one key of 32 KiB | | 147,776; 23,936 | | 0; 2.0 |
| p99 of checkouts alone and beside an `MGET` on another gateway, ms | | 8.9, 13.0; 65, 1,487 | | |
| On the same gateway | | 9.4, 35.5; 68, 1,504 | | |
| Normal load: µs of CPU in storage, and in all | 175, 322; 127, 507 | 110, 256; 118, 480 | | 0; 6.1 |
| Its p50, ms | 2.08; 32.5 | 2.16; 45.8 | | |
| A lone caller's p50, ms | 0.71; 6.97 | 0.70; 5.50 | | |
| Puts/s without a feed | | 754,768; 225,184 | | 0; 0 |
| Beside a feed | | 775,184; 729,184 | | 0; 0 |
| In a feed in memory | | 683,920; 367,120 | | 0; 0 |
| In one with a retention | | 688,544; 668,992 | | 0; 0 |

\* From a separate generator, which checks that no unit is sold twice. Its closed loops had 256 callers on 0.2.0 and 2,048 on the new build.

The first working version, 6efcb96, played its own `scenarios/step.yaml` with `--rate-scale 5 --duration 8s --check`, a step to 1 million puts/s, in turn with the new build. Each used its own generator.

| | 6efcb96 | New |
| --- | --- | --- |
| Failed of 3 million | 14,163; 5,318; 2,803,818 | 0; 0; 2,709,814 |
| p99 of the whole sale, ms | 848; 750; 1,000 | 74; 30; 1,000 |
| Steal | 0.2; 0.2; 9.7 | 0.2; 0; 8.3 |

Not explained, and not profiled:

- The step's relief was slower than 0.2.0's in both pairs that had one. One pair had equal steal. Earlier builds had [200, 200 and 700 ms](quiet-comparison.md#sales-a04cd0f3).
- Without steal, puts were 4 to 5% slower than on 0.2.0, and holds 5 to 13%.
- Two runs of the feed rows were two to three times slower without any steal, one of them without a feed. The host's disk is the suspect.

On a busy machine, 8,000 TLS clients with a timeout of 500 ms all connected to one gateway core within 20 s, in three of three runs of a separate generator.

## Chaos

`scenarios/chaos.yaml --check` ran with TLS, three groups and two spares, on a machine that other work overloaded. Every check passed, and about 5% of the operations failed in each run (measured).
The released code did not get a whole hour.

| Commit | Minutes | Faults | Checked operations | Transactions | Events | Snapshots |
| --- | --- | --- | --- | --- | --- | --- |
| 6e61fbb1 | 60 | 2,907 | 107 million | 2.6 million | 41 million | 14,802 |
| 772c079c | 60 | 2,903 | 107 million | 2.6 million | 41 million | 15,199 |
| 49a0a6b0, with the product code of the release | 35 | 1,700 | 63 million | 1.5 million | 24 million | 8,717 |
