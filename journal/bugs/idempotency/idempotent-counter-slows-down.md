# A counter with idempotency keys fails operations after about ten minutes (open)

- **Found by** a model that measured [sustained load](../../measurements/sustained-load.md).
- **Symptom.** One counter at 120,000 writes/s, each with a new idempotency key, failed 0.8% of its operations, all after second 656. The first
  records expire at about that time.
- **Attempt.** Two more runs of about 14 minutes, with one core a node, files in memory and CPU profiles from minute 8 on. The machine's load average was
  40 to 110 on 32 cores, so neither isolates the cause.

  | Run | Failed, all as overloaded | First failure | Note |
  | --- | --- | --- | --- |
  | Normal priority | 14.3 of 100.8 million | Between seconds 540 and 570 | In the worst minute the nodes used only 28 to 41% of their cores, which other processes shared |
  | Raised priority | 1.9 of 97.2 million | Between seconds 180 and 240 | None failed from second 360 to 600 |

- **What the profiles show.** Both runs failed operations before any record had expired. In the second, the reclaimer stayed below 11% of a core after
  the expiry. The search for a new idempotency key in the tables' filters and blocks rose from about 22% of a core in minute 9 to about 39% in minute 12.
- **A third run** had the nodes' cores nearly to themselves, and sampled the leader every 10 s. None of 100.8 million operations failed, but the leader shed
  thousands of attempts from about second 600 on, before any record had expired. At the end it still reported 51% of its capacity.

  | Second, about | Leader's core | Read calls a second | Tables | Index |
  | --- | --- | --- | --- | --- |
  | 40 | 65% | 1,100 | 41 | 16 MiB |
  | 320 | 75% | 3,000 | 428 | 70 MiB |
  | 650 | 87% | 7,300 | 964 | 132 MiB |
  | 800 | 86% | 6,200 | 1,135 | 135 MiB |

- **Cause.** A new idempotency key is looked up in each live bucket of its key, and a bucket is added every 63 s until the first of eleven expires. Each costs
  a probe of a filter that misses the CPU's cache, and sometimes a block. That search took 44% of the leader's time just before the first expiry, after
  which the reclaimer rose from 10 to 16%. So the cost of a write peaks when the first records expire, and a rate that fits at first need not fit then.
- **Second cause.** Each bucket has about two runs, and the open one up to eight, so a write probed about 30 filters of 0.4% each. With the page cache limited, a tenth of the
  writes read a block, and from one in 128 on each entry is preloaded, which probes all filters twice. Summaries took up to half of the index, although a tier's output has none.
- **Mitigation.** Tables of idempotency records store 12 columns instead of 8, and summaries take at most a fifth of the index. The probes still grow with the buckets, but
  [fewer reach the disk](../../design/merge-cost.md). The run at 120,000/s was not repeated, and [one at 260,000/s](../../measurements/sustained-large-data.md) still slowed down.
- **Tried, not kept.** With 3 buckets for each retention instead of 10, the test's last 4,000 writes searched 63 blocks instead of 189, so the cost still grew from 19.
  Records also lived longer, and a reused idempotency key got the old result in `TestRecordKeepsTheRetentionOfItsWrite`.
- **Test.** `TestFewIdempotentWritesSearchABlockThroughoutTheRetention` bounds the searches in every bucket. `TestCostOfAnIdempotentWriteGrowsDuringTheFirstRetention` still shows their growth, from 0 to 18 in 4,000 writes. It counts no probes of filters, so it is weak evidence of the cost.
