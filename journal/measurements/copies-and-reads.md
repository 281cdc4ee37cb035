# Copies by files, merged reads and paced rounds on a quiet machine

Commit f37d3963 on 32 cores that ran nothing else, with one disk, TLS, fsync and one core a node. Each figure lists three runs. The builds hold many
changes, so no change's gain shows by itself. That commit still passed a leader's records to its followers, which was later removed; it can only have raised
the capacity beside the rebuild.

## In turn with release 0.2.0

`benchmarks/normalload -duration 3s -callers 1` and `benchmarks/reads -workloads get,distinct -duration 3s`.

| Figure | 0.2.0 | f37d3963 |
| --- | --- | --- |
| 10,000 operations/s: µs of CPU in storage | 164, 181, 180 | 108, 103, 110 |
| The same, in all | 315, 327, 335 | 249, 246, 253 |
| The same, p50 in ms | 2.47, 1.85, 2.02 | 2.26, 2.26, 2.42 |
| A lone client, p50 in ms | 0.82, 0.70, 0.75 | 0.74, 0.76, 0.80 |
| Gets of one key through 8 gateways, millions/s | 1.95, 2.17, 2.29 | 2.53, 2.48, 2.16 |
| The same, the leader's cores | 0.97, 1.00, 1.00 | 0.85, 0.83, 0.68 |
| Gets of distinct keys, millions/s | 1.87, 1.78, 1.88 | 1.76, 1.89, 1.46 |

The busy host had shown a leader at 0.5 to 0.6 cores, which did not hold here. The new build's third run waited 14 s for the host's processors, the others under 6 s.

## The new build alone

`benchmarks/largecluster -groups 2 -data-mib 3000 -duration 5s -age-ratio 0.1 -normal-rate 20000 -phases age,idle-rebuild,busy-rebuild,move,loaded-move`,
with a memory limit of a fifth of the data. No operation failed.

| Figure | Runs |
| --- | --- |
| Rebuild, idle, MB/s | 354, 337, 355 |
| Rebuild at half of the capacity, MB/s | 292, 272, 320 |
| Its operations/s and p99 in ms | 50,900 and 27; 41,700 and 31; 42,900 and 36 |
| Move, idle, MB/s | 148, 150, 155 |
| Move beside 20,000 operations/s, MB/s | 92, 85, 96 |
| Its p99 in ms | 154, 104, 103 |

The failures during a rebuild on the busy host did not recur. Reading an export past the page cache had raised a move from 110 to 195 MB/s on the busy host, but this rate equals
the one before that change. A move keeps its nodes' cores 40 to 75% busy, and its pace does not hold the clients' p99.

`benchmarks/feeds -node-cpus 0,1,2 -duration 4s`, in thousands of puts/s: without a feed 661, 794, 671; beside one 793, 769, 705; in one in memory 693, 762, 705;
in a durable one 606, 714, 683. The runs without a feed differ by 20%, so costs of 3% and 10% cannot be resolved.
