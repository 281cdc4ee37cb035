# Feeds

`benchmarks/feeds` on a 32-core machine that ran other work, with a load of 11 to 26 and a shared disk. The processes had ten cores of their own.
The spread is larger than the costs that it should show, and a [quiet machine](quiet-comparison.md) later showed higher costs.

## Cost for writers

One group of one-core nodes, uniform puts of 128 bytes over 100,000 keys, 5 s each, in turn: `-feed KIND -node-cpus A,B,C -duration 5s`.

| Feed | Thousand puts/s | Median | Against none | Target |
| --- | --- | --- | --- | --- |
| None | 572, 468, 629, 677, 822 | 629 | | |
| Of other keys | 522, 728, 620, 639, 666 | 639 | +2% | −3% |
| In memory | 421, 787, 739, 626, 533 | 626 | 0% | −10% |
| With a retention | 298, 588, 584, 617, 560 | 584 | −7% | −20% |

Three earlier rounds at a load of about 50 had the medians 564, 579, 600 and 372, so a retention cost 34% there, which misses the target.
In a profile of that leader, capturing events took 6% of the CPU time and writing them 9%. Events also count towards the next checkpoint, so the records are written back
more often. Storing chunks between checkpoints would avoid that.

### Three changes for a retention

The host was busier still, with a load of 38 to 56.

| Change | By itself |
| --- | --- |
| A pool for the buffers of chunks | 255 to 110 allocated bytes a put in `BenchmarkHotPutWithAFeed/durable`, and 1,364 and 1,295 ns to 974 and 1,187 |
| Chunks are written between checkpoints | At first nothing in that benchmark: the unwritten chunks still counted towards the cache's layer. They now have two batches of their own |
| Their tables bypass the page cache | Not measured alone. With all three and a new table writer, a leader's profile has 5% for writing chunks instead of 17%, and 4% for records instead of 10% |

Four alternating runs of 4 s cannot resolve the targets, because the rate without a feed varied by a factor of two.

| Thousand puts/s | Before | After |
| --- | --- | --- |
| No feed | 476, 339, 452, 508 | 313, 445, 532, 596 |
| Of other keys | | 298, 321, 402, 560 |
| In memory | | 431, 375, 365, 542 |
| With a retention | 278, 421, 285, 319: −35% | 340, 360, 381, 356: −27% |

Capturing took 3 to 6% of a leader's CPU time, and was not changed.

## Latency

| Run | Three results |
| --- | --- |
| `Watch` at 300,000 puts/s through four splits, from the acknowledgement: `-feed memory -watch -rate 300000 -groups 3 -split-every 2s -duration 8s` | p50 4.2 ms; p99 18, 39 and 20 ms. Each put arrived once |
| A mirror with 9,900 subscribers on one gateway, from the submission of a put every 130 ms: `-feed memory -subscribers 9900 -duration 5s` | p50 25, 34 and 27 ms; p99 49, 70 and 54 ms |
