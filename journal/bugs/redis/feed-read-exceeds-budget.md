# The answers that FEED.READ awaited exceeded the gateway's budget

500 clients each read a backlog of 1.8 MB on each of three groups twice, through a gateway with 256 MiB and `--timeout 8s`. The table has its peak resident size in three runs on a busy host.
Each row includes the one before it. In all rows, 67 to 88% of the reads failed as overloaded.

| Change | MiB |
| --- | --- |
| None | 589, 763, 782 |
| An answer is counted from its arrival until the executor takes it. One of over 16 KiB that does not fit is discarded, and its reader fails as overloaded | 411, 471, 515 |
| A closed stream drops its events. It had released their reservation, but its unanswered calls kept them reachable | 265, 270, 278 |
| The batch is counted between the stream and the connection. Not kept | 270, 271, 274 |

- **Wrong guess.** The waiting answers were only half of the excess. With slow Python clients, the first change alone even raised the peak, from 268 and 274 MiB to 394 and 445.
  The likely cause is that it made streams fail, and those kept their events.
- **Rejected on paper.** A reservation of 1 MiB for each request: a few hundred blocked readers would exhaust the budget while they hold nothing.
- The remaining 4 to 9% were probably [code pages](#the-causes).
- **Tests.** `TestAnswerBeyondTheBudgetFailsAsOverloaded`, `TestStreamBeyondItsBudgetFailsAndReleasesIt`.

## The benchmark

The program behind that table was not kept. `go run ./benchmarks/feeds -feed memory -backlog-readers 500 -groups 3` has the same sizes, with go-redis clients and values of 1,000 bytes.
**Its peaks are higher: 358, 342, 335, 296 and 369 MiB, or 16 to 44% above the budget**, and 94 to 96% of the reads failed as overloaded. These are measured with files in memory, on 32 cores with
a load average above 100.

## The causes

- **Garbage of reads that fail.** All 500 reads requested 1 MiB from each group at once, filled the budget with partial results, and failed. The largest heap profile had 174 of 246 MB in decoded
  answers, of which the budget admits about 110, and 35 MB in pooled transport buffers. The heap grew by up to 63 MB during one collection.
- **Code pages.** The runtime's limit leaves 26 of 256 MiB for the executable. An idle gateway has 27 MiB of it resident from tmpfs, and 47 MiB from a file that the linker has just written.

## A prototype

These changes came too late for 0.3.0; [the fix](#the-fix) has some of them. Each row includes the one before it. All are measured with that benchmark on a busy host. "Priority" means that the processes had scheduling priority on 20 cores.

| Change | Peak in MiB, with priority | Without | Failed reads, with priority | Without |
| --- | --- | --- | --- | --- |
| None | 420, 311, 362, 296, 441 | 338, 378, 360 | 91 to 97% | 93 to 97% |
| A read ends its stream in the task of its outcome, and its batch stays counted | | 362, 364 | | 95 to 96% |
| First attempts share 1/8 of the budget. Those that exceed it start again, 8 at a time | 275, 270, 275 | 314, 326, 325, 317 | 0 | 0 to 10% |
| A read prefetches 1 MiB instead of 8 | 272, 272 | | 0 | |
| 4 at a time. With 2, the peaks were 262 and 271 | 270, 272, 265 | | 0 | |
| The runtime's limit leaves 64 MiB, or a quarter if that is less, for code | **237, 240, 237** | 287, 299, 283 | 0 | 22 to 35% |

- **Wrong guesses.** A failed stream keeps uncounted events until a later task closes it, but fixing that gained nothing alone. Without huge pages, the fifth row had 271, 274 and 269 MiB.
- **Costs.** A retried read transfers its first answers twice. A gateway has a second connection to each replica that it reads from. The runtime's limit falls from 461 to 448 MiB at the default,
  and from 230 to 192 MiB at 256; the effect on the throughput of a gateway with a full budget was not measured.

## What the prototype does not fix

- Without priority, at a load average near 100 on 32 cores, the peak is 11 to 17% above 256 MiB. Collections then take up to 100 ms, and the runtime's limit does not stop allocation meanwhile.
- With `--memory-mib 128` and priority, the peaks were 203 and 198 MiB, and 30 to 33% of the reads failed. That was not profiled. Code pages and transport buffers do not shrink with the budget.

## The fix

First attempts share an eighth of the budget. Those that exceed it start again, four at a time, and a retry that blocks gives up its slot after a quarter of the timeout. The runtime's limit
[leaves 48 MiB for code](exec-replies-exceed-budget.md). The smaller prefetch was left out, because it gained only 3 MiB above. The costs are those of the prototype.

Measured with the benchmark on three cores of a busy machine, which also ran the cluster, the clients and tests. Without the fix, all three runs there ended with a read that timed out, and gave no peak.

| Readers | Peak in MiB of 256, with 26 MiB for code | With 48 MiB | Reads that failed as overloaded |
| --- | --- | --- | --- |
| 500 | 252, 253, 251 | 253 | 28 to 46% |
| 5,000 | 278 | 255 | 95 to 98% |

The failed reads had probably found no slot within the timeout of 8 s; that was not counted.

- **Tests.** `TestReadsOfABacklogTakeTurns`, `TestReservationOfAShareMustAlsoFitItsParent`.
