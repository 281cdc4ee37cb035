# Figures that the manual had before release 0.3.0

These sections left the manual when [the release's runs](third-release.md) replaced them. They come from release 0.1.0 unless they say otherwise, and "this release" is some
commit between 0.2.0 and 0.3.0. The machine and the definitions are those of the [manual](../../docs/reference/performance.md#method).
`run` is `benchmarks/sales/run.sh`, `workload` is `hollowbrook workload`, and `bench` is `benchmarks/etcd` with `-systems hollowbrook -secure`.

## Current build

Each row has three runs, and every answer that they check was right. The journal has each run beside the previous release's, for
[the shared stock](correctness-fixes.md) and [the other rows](quiet-comparison.md). `run` is `benchmarks/sales/run.sh`, which starts its own cluster.

| Figure | Measured | Command |
| --- | --- | --- |
| Peak puts/s of one group | 652,000 to 690,000 | `bench -workloads put -duration 3s -in-flight 8192` |
| Peak gets/s of one group | 2,018,000 to 2,296,000 | `bench -workloads get -duration 3s -in-flight 16384` |
| Six groups: a sale opens as a step to 900,000 operations/s | None fails; relief in 200, 200 and, on a contended host, 700 ms | `run sale-step 450000 --duration 7s --threads 13 --check` |
| Three groups: 110,000 checkouts/s share one stock | 98,000 to 104,000/s succeed; 90,000 to 103,000/s with the scheduler paused | A separate generator. `benchmarks/sales/goodput.sh checkout:110000` plays the same kind of sale |
| Checkouts/s on three groups, with two hot keys on different groups | 46,000 to 56,000 | A separate generator. `benchmarks/sales/overload.py` has this and the next kind |
| The same with one hot key and an idempotency key | 64,000 to 66,000 | |
| Puts/s beside a feed; in a feed in memory; in one with a retention | 705,000 to 793,000; 693,000 to 762,000; 606,000 to 714,000. The same benchmark has 661,000 to 794,000 without a feed | `go run ./benchmarks/feeds -feed KIND -node-cpus 0,1,2 -duration 4s` |

## Sales

These are from a quiet host. The steps follow one
warm-up. Every `--check` passed. [The journal](sale-figures.md) has each run.

| Figure | Runs | Measured | Command |
| --- | --- | --- | --- |
| One group: C, but held for 10 s instead of 30 | 1 | 603,000 puts/s | `hollowbrook workload calibrate --groups 1 --cpus 0-2 --hold 10s` |
| Six groups: a step to 1,160,000 puts/s on one range | 5 | The first clean 100 ms begins after 100 to 200 ms; highest p99 of 100 ms: 97 to 116 ms; none fails | `run puts-step 580000 --duration 6s --threads 13 --check` |
| Six groups: a sale ramps to 1,620,000 operations/s | 3 | 18 to 20 of 20 seconds clean; worst second's p99: 40 to 62 ms; none fails | `run capacity 1620000 --duration 20s --check` |
| The same to 1,800,000, split in advance | 2 | Every second clean | `run capacity-by-hand 1800000 --duration 20s` |
| Six groups: a ramp to 900,000 puts/s on a 220 MB route that is moving | 3 | None fails in two runs, and no second's p99 exceeds 28 ms; 1.3% fail in the first | `workload run scenarios/sales/ramp-during-move.yaml --rate-scale 500000 --duration 15s --check` |
| Six groups: a ramp to 580,000 puts/s over 5 million keys | 3 | None fails; worst second's p99: 30 to 360 ms | `workload run scenarios/sales/cold-ramp.yaml --rate-scale 580000 --duration 16s` |
| Six groups: a ramp to 348,000 holds/s of new UUID keys | 3 | None fails; worst second's p99: 19 to 21 ms | `workload run scenarios/sales/uuid-ramp.yaml --rate-scale 580000 --duration 14s` |
| Three groups, all saturated | 3 | The scheduler changes nothing. Up to 2.9% fail, and up to 4.3% while it is paused | `run saturated 550000 --duration 7s`, and `saturated-paused` |
| Three groups: one event is offered twice what they carry | 3 | Other keys: none fails; 7 or 8 of 8 seconds clean; worst second's p99: 37 to 63 ms | `run oversized 550000 --duration 8s` |

## Peaks of one group

A range includes the worst run. The processors waited for the host for up to 8% of the time that they ran.
[The journal](release-run.md) has each run, and the same figures of earlier commits.

| Figure | Runs | Measured | Command |
| --- | --- | --- | --- |
| etcd's puts/s, in turn with ours | 4 | 12,800 to 15,200; the ratio is 45 to 57 | `bin/bench -systems etcd -workloads put -duration 1s -in-flight 128 -in-flight 256 -in-flight 512` |
| etcd's gets/s, in turn with ours | 3 | 12,200 to 27,500; the ratio is 94 to 113 | `bin/bench -systems etcd -workloads get -duration 1s -in-flight 256 -in-flight 512` |
| Increments/s of one key | 7 | 920,000 to 1,415,000; median 1,197,000 | `bench -workloads increment -duration 1s -in-flight 16384` |
| Put latency of one client | 3 | p50 0.7 to 0.8 ms; p99 1.0 to 1.2 ms | `bench -workloads latency -duration 1s` |
| Gets/s with four cores a node | 3 | 5,212,000 to 5,244,000 | `bench -workloads get -duration 1.5s -in-flight 32768 -cores 4` |
| Puts/s over 10 million keys with four cores a node | 3 | 967,000 to 1,054,000; p99 46 to 50 ms | `bench -workloads cold-put -duration 2s -in-flight 20000 -cores 4` |
| Write gap when the leader is killed at 290,000 puts/s | 3 | Median 21 to 54 ms; longest of 9 trials 75 ms; none fails | `workload failover --rate 290000 --actions kill --trials 3` |

`benchmarks/` has scenarios for overload, moves, rebuilds, backups and large data; pass one to `workload run`. The journal has
earlier [figures for those, and the cost of TLS](first-figures.md).

## Silent faults

Measured on a quiet machine of 32 cores, with TLS, one core a node and checked answers: `benchmarks/silent/run.py CASE --cpus LIST`. Each row has 12 trials at 400,000 puts/s, with a
timeout of 1 s, and gives the worst. The gap is the longest time in which one client had no write acknowledged. Its target is 150 ms.
Clients now probe less often than in these runs, which may add 10 ms.

| Case | New leader, ms | Gap, ms | Trials with failures |
| --- | --- | --- | --- |
| `pause`: the leader is paused | 100 | 156 | 0 |
| `pause-behind-gateway` (6 trials) | 104 | 165 | 0 |
| `isolate`: it is cut off from the other nodes | 102 | 147 | 0 |
| `pause-source`, `isolate-source`: during a move of all keys | 102 | 229; 174 | at least 1, with 106,440 operations; 0 |
| `pause-target`, `isolate-target` | 198 | 240; 316 | 0; at least 1, with 26,057 |
| `throttle-200`, `throttle-50`: it runs for a tenth of each 200 or 50 ms | 104; 510 | 176; 239 | 0 |

A sale that steps to 1,200,000 puts/s on three groups is split within 217 ms if its leader is paused at that moment (`sale-hot-leader`), and within 276 ms if the catalog's is
(`sale-catalog`). That cluster then does not work off the backlog in time: of 2.4 million operations, up to 1,064,000 and 392,000 fail.
With this release and `--cpus 0-23`, three trials of `sale-hot-leader` failed 0, 0 and 22,528.
The rate is about its capacity: on a contended host, operations failed without a fault too (`sale`).
Offering 2,400,000 puts/s for 10 s caused no election, also with all three replicas on one core (`saturated`, `starved`; 3 trials each).

These are from a **busy** machine, with two trials each, and give the worst. At 400,000 puts/s on a contended host, [the first three failed operations](../design/detours.md#on-real-processes).

| Case | Puts/s | Gap, ms | Failed |
| --- | --- | --- | --- |
| `cut-clients`: the leader is cut off from its clients | 300,000 | 388 | 0 |
| `cut-replies`: its replies to them are lost | 300,000 | 423 | 0 |
| `cut-inbound`: it receives nothing | 300,000 | 353 | 0 |
| `cut-gateway`: the gateway of 200 clients is cut off | 40,000 | 254 | 0 |
| `pause-many-clients`: the leader of 1,000 direct clients is paused | 40,000 | 409 | 0 |
| `cut-many-clients`: it is cut off from them | 30,000 | 1,497 | 19,464 |
| `quotas`: each replica runs for 30% of the time, which caused no election in 18 s | 20,000 | 172 | 0 |

## Sustained load on one group

These are from a **busy** machine, on which C, held for 10 s, was 250,000 to 284,000 puts/s. They were not run on a quiet one, and
without `--check`. Pass `--groups 1 --cpus 0-2 --no-auto-split`. [The journal](sustained-load.md#on-real-processes) has each run.

| Figure | Runs | Measured | Command |
| --- | --- | --- | --- |
| 105,000 holds/s of new UUID keys with a TTL of 30 s, for 5 minutes | 1 | None fails; 291 of 300 seconds clean | `workload run scenarios/sales/uuid-steady.yaml --rate-scale 300000` |
| The same at 192,500/s | 1 | 8.8% fail | `--rate-scale 550000` |
| One counter at 120,000/s with idempotency keys, for 12 minutes; files in memory | 1 | None fails for 10 minutes, with 574 of 600 seconds clean; 0.8% fail in all | `scenarios/sales/idempotent-counter.yaml` with only the `sale` stream and no moves, `--rate-scale 300000` |
| The same at 180,000/s | 1 | 13% fail, most of them after the sixth minute | `--rate-scale 450000` |
| 30,000 scans/s of 60 seats among changing holds, for 40 s | 2 | None fails; 36 and 37 of 40 seconds clean | `workload run scenarios/sales/scans.yaml --rate-scale 250000` |
| The same at 40,000/s; at 60,000/s | 3; 2 | Up to 2.9% fail; 24 and 43% fail | `--rate-scale 333333`; `500000` |

## Transactions

A hold is one transaction that puts four absent seats with a TTL. These rows are three runs, in their order. The
processors waited for the host for 14%, 66% and 0.3% of the time that they ran. Every `--check` passed.
[The journal](../design/transaction-checking.md#speed) compares them with the targets.

| Figure | Measured | Command |
| --- | --- | --- |
| One group: holds/s of new seats, with p99 within 50 ms | 76,000; 84,000; 89,000 | `bench -workloads hold -duration 3s -in-flight 1024 -in-flight 1536` |
| etcd's `Txn` in turn with that row, without TTLs | 4,500; 3,900; 5,000, so the ratio is 17 to 22 | `bin/bench -systems etcd -workloads hold -duration 1s -in-flight 64 -in-flight 128 -in-flight 256` |
| One group: 60,000 holds/s, of which 96% find their seats free | Every second is clean | `workload run scenarios/transactions/holds.yaml --rate-scale 60000 --duration 10s --check` |
| Two groups, `--no-auto-split`: 40,000/s of a hold and an order on the other group | 10, 7 and 10 of 10 seconds clean; 3.5% fail in the second run | `workload run scenarios/transactions/orders.yaml --rate-scale 40000 --duration 10s --check` |
| Median latency at 100/s | A hold: 1.8 to 2.0 ms. With an order: 2.6 to 2.9 ms | The last two commands with `--rate-scale 100 --duration 2s` |
| Six groups: holds ramp to 180,000/s | 11, 3 and 17 of 18 seconds clean; 14%, 31% and none fail | `workload run scenarios/transactions/ramp.yaml --rate-scale 60000 --duration 18s --check` |

## Limits

The measured figures here come from one to four runs each; the links have their conditions.

- **A busy host carries far less.** Where the processors waited for the host at least half as long as they ran, the same steps failed 3 to 69% of the
  sale's operations ([measured](sale-figures.md#steps-on-a-starved-host)). Calibrate on your own machines, with your own mix.
- **The first sale on a new virtual machine is slower.** It failed 2,521 of 3.6 million operations, and its relief took 1.0 s (measured).
  Play a load once before a sale.
- **A group that slows down under a steady load is relieved only after about two seconds,** and operations can fail meanwhile
  ([measured](step-trace.md#ramps)).
- **A sale during a move has one group less.** The group that the route came from receives none of its keys until that move has ended. In one run
  of three, such a ramp failed operations for about two seconds at its peak; the cause is not known ([measured](../design/superseded-handoffs.md#results)).
- **A step on cold keys is slower.** Its operations wait until the source has read the event's tables from the disk, and some may time out.
  In three runs of `benchmarks/sales/cold.sh DIRECTORY 100000`, a step to 200,000/s on 3 million seats failed 0, 0 and 0.4% of its first 3 s, and its p99 exceeded 50 ms for at least 0.7 s.
  These are from this release on a quiet host; [the journal](../design/cold-relief.md) has the roofline.
- **A link's limit shows only once it is full.** A ramp of 32 KiB gets past 100 Mbit/s failed 0.3 to 1% before its split
  ([measured](../design/capacity.md#a-link-that-is-full)).
- **A counter with idempotency keys slows down as its records accumulate,** because each write probes the filters of all of them. Offered 260,000/s, it served 218,000/s at first and 72,000 to 88,000/s
  after 12 minutes ([measured](sustained-large-data.md) on a shared disk). [Data size](../../docs/operate/sizing.md#memory) has the memory of those records.
- **Scans are bounded by their bytes.** Encrypting and sending 60 seats takes more of a leader than finding them ([measured](../design/scan-cache.md#a-second-pass)).
- **Overload can cost goodput.** With all nodes on one core, three times the peak left 0.7 of it or more, and 0.5 for reads of two groups from a saturated client. Two-phase writes
  could still fail over a second after the burst ([measured](../design/transaction-gates.md#real-processes) with `benchmarks/sales/overload.py`). On a
  [busy host](../design/overload-fairness.md#real-processes), they too kept as little as 0.5.
- **A light load costs more for each operation.** At 10,000 operations/s through 20 gateways, one takes 103 to 110 µs of CPU in storage and 246 to 253 in all, mostly for frames and syncs
  ([measured](copies-and-reads.md) with `go run ./benchmarks/normalload`).
- **A gateway has its own capacity**, which is [below](#capacity-of-a-gateway).

## Speed against Valkey

Measured on one 32-core AMD EPYC machine with one disk: 128-byte `SET`s per second over 200,000 keys,
in a closed loop without TLS. Each figure is the median of three alternating 2 s runs, with their range. Valkey 9.1
has two replicas, `appendfsync always` and `WAITAOF 1 1` after each pipeline. Each Valkey process and
each storage node has one core; the gateway and the load share the other cores.

| Connections × pipeline | Valkey | One group | Ratio |
| --- | --- | --- | --- |
| 256 × 1 | 18,300 (14,700–19,800) | 53,500 (52,800–76,300) | 2.9 |
| 1,024 × 1 | 26,300 (26,300–35,500) | 162,000 (139,000–173,000) | 6.2 |
| 64 × 32 | 188,000 (130,000–199,000) | 320,000 (306,000–376,000) | 1.7 |
| 256 × 32 | 196,000 (172,000–241,000) | 497,000 (458,000–715,000) | 2.5 |

At 256 × 32, p99 was 61 to 93 ms for Valkey and 22 to 44 ms for one group. The host was busy: the
processors waited for it for 5 to 19% of the time that they ran. The first benchmark below gives the
table; the second measures six groups.

These commands need `valkey-server` on the `PATH`, and more than 18 cores:

```sh
make build
go run ./benchmarks/valkey -systems valkey,1 -warm-up 1s -duration 2s
go run ./benchmarks/valkey -systems 6 -warm-up 1500ms -duration 2s -loads 256x32,64x32,1024x1,256x1
```

### Scripts

Measured on a quiet 32-core AMD EPYC machine with TLS, one core a node and 1,024 unpipelined connections; the range of three 2 s runs. Every reply is checked.
One gateway has eight cores, four have two each, and 16 have one. A checkout takes a stock, a new seat and a buyer's counter on three groups.

| Scripts per second | Gateways | Hollowbrook | Valkey |
| --- | --- | --- | --- |
| Stock | 1 | 71,800–85,200 | 20,900–23,900 |
| | 4 | 79,400–95,500 | |
| | 16 | 75,500–93,700 | |
| Checkout | 1 | 11,800–17,200* | 15,000–19,700 |
| | 16 | 25,900–27,600 | |
| 100 computed `GET`s, one connection: median | 1 | 1.5–2.1 ms | 0.3–0.4 ms |

\* On 6 to 12 cores of a busy host.

One core of the key's leader bounds these: it spends about 4 µs on a stock script and 9 µs on a checkout. Scripts that [stay in the gateway](../../docs/use/scripts.md#where-a-script-runs) get slower with each gateway.

```sh
benchmarks/valkey/scripts.sh hollowbrook go run ./benchmarks/valkey
benchmarks/valkey/scripts.sh valkey go run ./benchmarks/valkey
```

## Reads

This release against 0.2.0, as the range of three alternating runs of 1.5 to 3 s. Except for the first row, the host was busy and the data was on tmpfs. Each node and gateway has one core unless stated, and every answer is checked.

| Load | 0.2.0 | Now | |
| --- | --- | --- | --- |
| Gets/s of one key of 128 bytes, through 8 gateways | 1.9 to 2.3 million | 2.2 to 2.5 million | The leader uses 0.7 to 0.85 cores, and was saturated. The load's 9 cores are the probable limit |
| The same with 32 KiB | 24,000 to 26,000 | 88,000 to 104,000 | The leader uses 0.3 to 0.5 cores, and was saturated |
| Gets/s of 16 keys of 4 KiB, through one gateway of 8 cores | Not run | 34,000 to 65,000 | 9,500 to 17,500 of them reach the leader, which uses 0.6 to 0.8 cores. Runs of 1 s |
| p99 of 1,000 checkouts/s beside a repeated `MGET` of 50,000 seats, on one gateway | 905 to 1,238 ms | 38 to 151 ms | 10 to 16 ms without the reader. An `MGET` takes 0.3 to 0.4 s. These two rows were not alternated |
| The same, with the reader on another gateway | Not run | 17 to 33 ms | |
| Unpipelined `GET`s/s of one gateway, 1,000 connections | 23,000 to 24,000 | 40,000 to 50,000 | Valkey: 49,000 to 54,000 |
| The same with TLS | 20,000 to 22,000 | 35,000 to 36,000 | Valkey: 31,000 to 33,000 |

```sh
go run ./benchmarks/reads -workloads get,large,report -duration 2s   # -gateways 1 gives the fourth row
go run ./benchmarks/reads -workloads maps -gateways 1 -gateway-cores 8
go run ./benchmarks/valkey -workload get -systems 1,valkey -gateway-cores 1 -loads 1000x1   # and -tls
```

## Capacity of a gateway

One gateway core is saturated at about 400,000 operations/s. Measured with an earlier build, on one 32-core AMD EPYC machine with
TLS, 100 clients, half gets and half 128-byte puts, and 50,000 routes on four groups; the range of three runs:

| Gateway cores | Offered, operations/s | Result |
| --- | --- | --- |
| 1 | 400,000 for 3 s | Nothing fails in two runs, with a p99 of 60 to 134 ms; 5% fail in the third |
| 1 | 3 million for 3 s | 411,000 to 433,000/s succeed, in at most 165 MiB |
| 1 | 200,000, from 1 s after that | Nothing fails; p99 22 to 44 ms |
| 4 | a ramp from 300,000 to 1.2 million in 1 s | At most one operation fails |
| 4 | 1.2 million for 3 s | 581,000 to 1,095,000/s succeed. The groups may be part of this limit |
| 1; 4 | Redis `GET`s of absent keys, 100 connections × 32 | 291,000 to 387,000/s; 505,000 to 589,000/s |

```sh
hollowbrook cluster start --dir /tmp/cluster --groups 4 --cpus 0-11 --base-port 7000 --secure --no-auto-split
hollowbrook workload setup benchmarks/gateway.yaml --dir /tmp/cluster
seq -f user/%09g 2 4 199999 | xargs -n 1000 hollowbrook split --dir /tmp/cluster
taskset -c 12 hollowbrook gateway --relay 127.0.0.1:7400 --credentials /tmp/cluster/secrets/gateway.pem &
sleep 2 # The gateway reads the routes.
taskset -c 16-31 hollowbrook workload run benchmarks/gateway.yaml --skip-setup --rate-scale 400000 --clients 100 \
  --threads 14 --gateway 127.0.0.1:7400 --endpoints 127.0.0.1:7000 --credentials /tmp/cluster/secrets/admin.pem
```

## Promotion

On a busy host, five promotions lost 0.3 to 0.7 s of writes, and took under 0.2 s, at 122,000 to 175,000 puts/s.
