# When a table is worth reading ahead

**Problem.** Two symptoms suggested that read-ahead started too early. On separate machines, with 5.7 GB a replica and uniform reads, it took up to 3% of a leader's profile, and once 8%.
And a move beside 20,000 operations/s had a p99 of over 100 ms.

**A wrong guess.** The followers of that run read 10 to 24 MiB/s, which was taken for read-ahead. No follower's profile has a sample of `loadTable`. They spent a quarter of their time in merges, and wrote as much as they read.

## Causes

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| Among 700 tables, one has eight waiting reads early in its period about once a second | A leader read about 7 MiB/s more than its lookups and merges explain | The first seven reads count toward no share | 57 tables a minute became 0, at 5,000 uniform reads/s (simulated) |
| The threshold, 20 reads/s for 8 MiB, dated from serial reads. The fetches of any moving route exceed it | Execution traces of a move's first second: the source's followers read ahead, and every sync of a log took 10 to 30 ms | The threshold grows with the disk's measured rate of random reads, up to 160/s | Not kept: see below |

`benchmarks/largecluster -groups 2 -data-mib 760 -limit-mib 320 -normal-rate 20000 -phases age,normal,loaded-move -duration 3s -interval 250ms`, on a busy host with a shared disk. Two alternating runs, with both changes:

| Figure | Before | After |
| --- | --- | --- |
| Normal load: KB that a follower reads for an operation | 4.8 to 5.9 | 1.6 to 1.7 |
| The same for the leader | 7.5, 7.7 | 3.3, 3.4 |
| Highest p99 in the first half second of the move, ms | 105, 49 | 46, 26 |
| p99 of the whole move, ms | 102, 85 | 172, 235 |
| MB/s | 72, 82 | 71, 71 |

The last two rows show no gain. [Stalls of the shared disk](moves-by-files.md#the-clients-p99) decide them.

## Why the higher threshold was removed

The commit "Read a table ahead only if its reads cost more than that" has it. These runs alternate, and the second column has both changes. The first three rows are from a separate machine, whose processors waited 26 to 99 s for the host in each round.

| Figure | Before | After |
| --- | --- | --- |
| The move above with 1,350 MiB and a limit of 380 MiB: p99 in ms | 64, 245, 169 | 63, 69, 182 |
| Its MB/s | 60, 51, 63 | 61, 73, 58 |
| `benchmarks/sales/cold.sh DIRECTORY 100000`: thousands of failures | 0.4, 74, 44 | 106, 58, 33 |
| `largecluster -groups 4 -phases sale -sale-rate 160000` on the busy host: thousands of failures | 22, 47, 31 | 20, 72 |

The move gained nothing that these runs resolve, and they cannot exclude a loss for the step, whose tables need up to 56 more reads each. Only the first change stays. It costs a table of that step
about ten more reads (calculated). Its effect on the step was not measured apart.

A fixed threshold of 160/s was not built: a disk of 3,000 reads/s could not give that to the 55 tables of a sale. A better rule would read ahead only while the disk limits the clients.
