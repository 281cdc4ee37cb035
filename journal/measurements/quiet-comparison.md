# Loans, scripts, feeds and the tiered engine on a quiet machine

Measured on 32 cores that ran nothing else, with TLS, fsync and one core a node. Release 0.2.0 and Valkey 9.1 ran in turn with the new build, three times each.
The processors waited for the host for under 2% of the time that they ran. The builds hold many changes, so these runs show no change's gain by itself.

## Cached data (8e5fb939)

| Per second | 0.2.0 | New | Valkey |
| --- | --- | --- | --- |
| Puts | 582,000; 649,000; 635,000 | 662,000; 690,000; 652,000 | |
| Gets | 1,649,000; 2,149,000; 1,899,000 | 2,296,000; 2,068,000; 2,018,000 | |
| `Transact` on three groups with two hot keys | 231; 326; 299 | 55,700; 46,200; 47,600 | |
| The same with an idempotency key, the seat first and one hot key | 276; 291; 293 | 64,800; 65,700; 64,100 | |
| Stock script, 1 gateway | | 85,200; 71,800; 72,500 | 23,900; 23,800; 20,900 |
| Stock script, 16 gateways | | 75,500; 92,900; 93,700 | |
| Checkout script, three groups, 16 gateways | Timed out twice; 3,560 | 27,100; 25,900; 27,600 | 19,700; 17,900; 15,000 |
| A script of 100 computed keys, median ms | | 1.52; 2.06; 1.77 | 0.39; 0.28; 0.31 |

The transactions came from a separate generator with four clients, and had 256 callers on 0.2.0 and 2,048 on the new build.
An earlier run on a contended host had shown cached puts 22% below 0.2.0. That was noise.

| Puts/s of the new build | Three runs of 3 s | Median against none | Target |
| --- | --- | --- | --- |
| No feed | 665,000; 699,000; 714,000 | | |
| A feed of other keys | 643,000; 712,000; 650,000 | −7%, with overlapping ranges | −3% |
| A feed in memory | 674,000; 555,000; 568,000 | −19% | −10% |
| A feed with a retention | 400,000; 432,000; 464,000 | −38% | −20% |

The [runs on a busy machine](feeds.md) had suggested that all three targets were met.

## Data five times the memory (dedf8ca9)

`benchmarks/largecluster -data-mib 2000 -duration 15s -phases overwrites,overwrites,overwrites,gets`. The first 15 s are omitted.

| Figure | 0.2.0 | New |
| --- | --- | --- |
| Overwrites/s, seconds 15 to 30 | 178,000; 193,000; 163,000 | 160,000; 172,000; 172,000 |
| Seconds 30 to 45 | 143,000; 144,000; 131,000 | 133,000; 127,000; 145,000 |
| Largest size of a store over its live data, by then | 1.84; 1.84; 1.78 | 1.53; 1.54; 1.50 |
| Uniform gets/s after that | 3,100; 2,700; 2,800, and over 11,000 fail in each run | 52,900; 56,700; 44,900; none fails |

No overwrite failed in either. 45 s are too short for the old engine's outage, which it approaches by deferring its merges: it wrote 400 bytes for an overwrite, and the new one 1,000.
The new rate was still falling at the end, so the steady rate is not shown.

## A user at ten times its rate (dedf8ca9)

With `benchmarks/users -rounds 1 -duration 2s`, the other user's p99 of 3 to 10 ms changed by −37%, −38% and +37% beside a direct client, +130%, +61% and +27% beside a relayed one,
and −12%, +71% and −9% beside a Redis client. Such short runs resolve no 10%, but the relay's rise is in all three.

## Sales (a04cd0f3)

In the first pair of these runs the processors waited for the host for 27% (0.2.0) and 14% of the time that they ran. Every check passed.

| Figure | 0.2.0 | New |
| --- | --- | --- |
| A step to 900,000/s on six groups: failed of 3.6 million | 859,744; 0; 0 | 0; 0; 0 |
| Its relief, ms | None; 300; 200 | 700; 200; 200 |
| `goodput.sh checkout:110000` for 6 s | | All succeed, with the scheduler on and paused |
| Write gap with the leader paused at 400,000 puts/s, ms | | 151; 128; 140, and none fails |
| The same for the source of a move | | 207; 175; 174, and none fails |
