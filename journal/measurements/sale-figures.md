# The sales of commit 99011d9

These are the runs behind the sales in [Performance](../../docs/reference/performance.md). Every figure is measured, with TLS and defaults, by
`benchmarks/sales/run.sh`. Each commit used its own load generator. Lists are in the order of the runs.

## Steps on a starved host

The commits alternated five times after one warm-up, with 13 generator threads. Throughout these runs the processors waited for the host
for 52 to 113% of the time that they ran, and the generator was late in every run. So the steps were probably beyond what all six groups
could carry, and say nothing about a quiet machine. No run was relieved before its end. Every history check passed.

| Failed, thousands | 20e7920 | 99011d9 |
| --- | --- | --- |
| Step to 1,160,000 puts/s, of 3,480 | 599, 1,004, 358, 824, 1,129 | 1,001, 1,424, 148, 1,169, 1,106 |
| Its other keys, of 347 | 11, 12, 0, 7, 17 | none |
| Sale, step to 900,000 operations/s, of 3,600 | 473, 610, 557, 857, 1,611 | 384, 92, 512, 2,492, 410 |
| Its other keys, of 315 | 0.5, 0.1, 0, 1.2, 3.0 | 0, 0, 0, 27, 0 |
| First decision, ms after the step | 463 to 649 | 39 to 85 |

The new commit failed more of the puts in three pairs of five. The shorter queue beside a flood ([admission.md](../design/admission.md)) trades the
event's goodput for the other keys, which may be the reason; that was not tested.

## Steps on a quiet host

Because of that starvation the steps were repeated on another machine, whose processors waited for under 0.5%. Only 99011d9 ran, five times after
one warm-up; [second-figures.md](second-figures.md) has 20e7920 on a quiet host. Nothing failed, the generator was never late, and every check passed.

| | Puts, 1,160,000/s for 3 s | Sale, 900,000/s for 4 s |
| --- | --- | --- |
| Decision, ms after the step | 48, 54, 56, 59, 58 | 38, 33, 42, 30, 26 |
| First 100 ms with a p99 of at most 50 ms | 100, 200, 100, 200, 100 | 200 in each |
| `time_to_relief_ms` | not reported, probably because the runs end too soon | 200, 100, 200, 100, 100 |
| Highest p99 of 100 ms | 99, 110, 100, 116, 97 | 134, 119, 142, 101, 120 |
| The same for the other keys | 45, 83, 62, 73, 68 | 47, 51, 59, 32, 52 |
| Later 100 ms above 50 ms | one in the fourth run, at 1.0 s | two in the fifth run, at 0.4 and 0.8 s |
| Seconds that were not clean | the step's own | the step's own |

The warm-up was the machine's first sale. It **failed 2,521 operations**, and its relief took 1.0 s ([step-trace.md](step-trace.md#causes)).

## The other cases

The processors waited for under 0.3% of their time, except in the three runs marked †, at 19%.

| Case | 20e7920 | 99011d9 |
| --- | --- | --- |
| C held for 10 s, puts/s | not run | 602,668, with a p99 of 35 ms. 648,030 had a slow fourth second |
| A sale ramps to 1,620,000/s: clean seconds of 20; worst p99 | 19; 139 ms | 18, 20, 19; 62, 40, 62 ms |
| Split by hand, at 1,800,000/s | not run | 20, 20; 33, 24 ms |
| Three groups at 770,000 puts/s each: failed of 12.6 million | 6,139,140 † | 360,511; 0; 154,952 |
| The same with the scheduler paused | 5,042,628 † | 0; 3,111; 538,516 |
| An event of 3,300,000 puts/s on three groups: the other keys' clean seconds of 8; worst p99 | 3; 672 ms † | 7, 8, 8; 63, 37, 48 ms |
| A sale ramps to 1,000,000/s, paused and not: failed of 10 million | not run | 3,975,636; 0 |

No operation failed in the ramps to 1,620,000 and 1,800,000, nor on the other keys. The README's picture is the last row, with the counts of
each 100 ms rounded to hundreds.

## Against the targets

| Case | Target | Verdict |
| --- | --- | --- |
| Step to 2 C, puts | Relief in 150 ms; no 100 ms with a p99 over 120 ms | The p99 is met. Relief is met in three runs; in two it lies between 100 and 200 ms, which ticks of 100 ms cannot resolve |
| Step to 2 C, a sale | Median 250 ms, worst 500 ms; p99 200 ms; none fails | Met after a warm-up on a quiet host. **Missed** on a new machine and on a starved one |
| Sale capacity | Every second clean at 90% of a split by hand | **Missed** in two runs of three, by the second of the split and once by another, at 57 to 62 ms. The limit of a split by hand is above 1,800,000/s and was not found, so 90% of it is more than was offered. The peak was held for 10 s, not 60 |
| Every group saturated | No more failures than paused | The scheduler made no change in any run. The counts overlap, and their differences are noise |
| An event at twice the capacity | Other keys stay clean | Met in two runs of three. In the third, the step's own second had a p99 of 63 ms |
