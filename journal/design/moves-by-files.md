# Moves by files, as attachments of log entries

## Problem

A move copied each record through the target's log and cache: 10 to 36 MiB/s on a busy machine, and 82 to 92 MB/s for 220 MB on a quiet one, where the target's leader was
near its core's limit. The aim is 300 MB/s a target, and 100 MB/s beside half of a group's capacity.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Verdict |
| --- | --- |
| Sorted records in the log, and a table from each replica | Every replica builds, and the log writes each byte again: about 200 MB/s |
| Table bytes in the log | Two writes, and the leader sends twice: over 3 CPU s/GB there. Clients wait behind each entry, and the tables have only an entry's size |
| Stage the files, and let a replica without them stop applying | A leader can be elected that cannot apply, and a short log replays into the same dead end. It needs a new request for snapshots, a count of durable copies before Finish, and a recount after each change of members |
| **Stage the files, and let a replica without them stop appending** | Chosen. The log's own rules then give the rest: a commit proves a majority, a leader has what it sends, and a truncated entry means a snapshot |

The model in `attachment/search` came first. It has 682,530 states of three replicas, and a second search covers the records of one. Each of its eleven rules, if omitted, gives a violation.

The engine has one meaning for an import, whichever way it takes: a record is stored if its key has none. It checks locally what would hide a table below all others, so it depends on no invariant of
handoffs, and a restore can use it. Adding the table to the manifest at once would be simpler, but a replay would then see records before their entry.

## Measured

`benchmarks/largecluster -groups 2 -data-mib 10000 -memory-mib 1024 -phases move,loaded-move -normal-rate 42900`: one core and 2,000 MiB a node with its page cache, TLS, one disk for all six.
Quiet machine, three runs, before the last row of the next table.

| Case | Result |
| --- | --- |
| Idle, 11.2 GB | 145, 147 and 155 MB/s. Each source replica took 4 to 5 CPU s/GB, and each target replica 2 to 2.4 |
| Beside half of the mix's capacity | No operation failed; p99 116, 89 and 179 ms; 63 to 74% of the seconds clean. A time limit ended the runs after 85, 54 and 39 s, so they have no rate. The load did not run without a move |

That benchmark counts an operation as finished only with all earlier ones, so one slow fetch raises its p99 far more than a client's own.

| Change, on a busy machine, with 1.4 to 1.7 GB | Before | After |
| --- | --- | --- |
| The pacer remembers its rate between two files, and a returning span's deletion is checkpointed at once; cached data. Not measured apart | 113, 187, 190 MB/s | 172, 254, 306 MB/s |
| An export reads cold tables ahead and past the page cache; 420 MiB a node. The two builds moved in opposite directions | 110, 110 MB/s | 194, 196 MB/s |

Two groups with 4,000 MiB were doubled and halved, with files in memory, beside 20,000 checked operations/s, while a node was killed or paused every 4 s. No operation failed, 1,928 and 1,931 MB moved,
and every record was right afterwards. The doubling took 265 s, because the scheduler observes each new leader for 30 s before it moves a route.

## The rebalancer

It made one move in each pass of 200 ms for the whole cluster, which is about 1 GB/s, and one draining group took each round. A source's size also kept a moved route for a round per group,
40 s with 400 groups. A pass now pairs all groups, and counts a route for its target at once. In `TestDoublingFillsAllGroupsInParallelAndMovesEachRouteOnce`, 16 new groups fill within 8 s of simulated time.

## Wrong guesses

- A fixed 2 s before the sweep takes over let a silent source delay a small move. The limit now follows the chunk's size.
- Building the tables was expected to dominate the source. With cached data, sending them three times with TLS costs as much; with cold data, the reads through the page cache did.

## What remains

- The target writes through the page cache, which is about half of its CPU time. The engine's direct writer should lower that.
- The source opens a connection for each file and replica.
- A span that was released before its own import ended still moves through the log.

## The clients' p99

Timers around each fetch, and execution traces of all six nodes, on a busy host with 760 MiB in four routes. Two of them move at a time, so about half of the uncached reads need a fetch.

| Part | Finding | Change |
| --- | --- | --- |
| Prepare to Acquire | 7 to 22 ms, unless the disk stalls | None |
| The first second of a route | Read-ahead at the source filled the disk's queue | None. [A higher threshold](read-ahead-threshold.md) ended that, but may slow a step on cold keys |
| A fetch's export: 1.5 ms at the median, 15 to 20 ms at the p99 | The source's followers are 85 to 97% busy. At the smallest memory budget, one collected garbage every 100 to 200 ms, for 25 ms each | The tables of a chunk reuse memory. They were 45% of the allocated bytes. No gain in the p99 was resolved |
| A fetch's commit: 3 to 5 ms, and 16 to 33 ms | Syncs of the log beside the downloads of three replicas on one disk | None |
| Ingestion, and the replica's loop | No goroutine ran for over 25 ms | None |
| 0.3 to 4 s with a p99 of 130 to 430 ms, once in most runs | The disk wrote 1 GB in 0.7 s, while the source's nodes wrote a few MB. Probably a node's memory limit made the kernel flush the dirty pages of other programs | None |

The last stall followed the first Finish in six of seven runs, so the source's deletion was suspected. The disk discarded nothing at that time. A separate machine without other programs had stalls of 100 to 340 ms in four of six runs, at other times. Their cause is not known.

**What remains.** An operation on a moving route waits for an export, a commit and then its own round, so its p99 is about three times that of a sync. The pacer bounds only the mean of one round, at 8 ms above the lowest.
Without a stall of the disk, the p99 of a quarter second was mostly 20 to 65 ms, and that of a whole move 63 to 69 ms. A get could be answered from the export without the commit, which needs a model first.
