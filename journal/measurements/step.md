# The first second of a step

## Problem

C had risen to about 600,000 puts/s, and a step to twice that was relieved after 1.0 to 1.3 s instead of 0.7 to 0.9. Operations from
the step's first 200 ms waited 800 ms or timed out. A FIFO queue would delay none by more than about 400 ms.

All figures are measured, on six groups with `scenarios/scheduler/step.yaml` at a scale of 700,000, unless labelled otherwise.
A temporary counter in the generator gave completions, refusals, redirects and garbage collections for each 50 ms.
Relief is here the time to the first clean 100 ms.

## Where the time goes

| Time after the step | What happens | Served, operations/s |
| --- | --- | --- |
| 0 to 0.2 s | The source warms up; its cache and buffers are new | 400,000 to 700,000 |
| 0.2 to 0.6 s | Evidence: 520 ms, then the end of a 100 ms window | 600,000 to 1,000,000 |
| 0.6 to 0.7 s | Commit, Prepare, Release, Acquire | 250,000 to 500,000 |
| 0.7 to 1.1 s | Six groups work off a backlog of 450,000 | 2,600,000 to 3,000,000 |

A burst of under half a second must change nothing, so the floor is 0.5 s and the time to work off that backlog. Six groups on one disk and
one host serve about 4.7 C, which gives 0.5 + 0.5 / (4.7 - 2) = 0.69 s.

## The generator's garbage collection

A waiting operation takes about 1 KiB, so the heap grew from 20 to 450 MB in seven collections. The last one marked linked lists of
calls, and stalled the threads for 100 to 150 ms just as the split released the backlog.

| Option | Generator's lag, p99 | Relief |
| --- | --- | --- |
| Unchanged, six runs | 55 to 124 ms | 1.1 s or more |
| Calls and tasks allocated in advance, three runs | 6, 7 and 45 ms | 1.1 s |
| A ballast (chosen), four runs on a busy host | 25, 26, 37 and 248 ms | 1.2 s or more |

The ballast is two lines and needs no method on the engine. Neither shortens the relief. A program that uses the Go client with a
small heap still pays for those collections.

## Starvation among clients

In a model with 12 clients and twice the capacity for 600 ms, the oldest waiting call of a client was between 10 and 547 ms old (simulated).
Windows grow and shrink by factors, which never converges to equal shares. The real server adds lockout: the clients that are answered refill
its queue at once, and the others find it full.

| Option | Oldest call, ms (simulated) | Refusals at 5 C (simulated; the test permits 5,000) | Failed operations in real runs |
| --- | --- | --- | --- |
| Unchanged | 10 to 547 | 1,586 | 9,771; 0; 5,961 |
| A window of at least 1/128 of the backlog | 276 to 327 | 29,642 | 0; 0; 0, with inherited windows |
| Growth that rises with the oldest call's age, and one reduction per success | 231 to 404 | 2,683 | 3,418; 0; 721 |

Wrong guess: the model's round trip is 1.5 ms, and a loaded server's is 25 ms. At that latency neither rule raises a starved client's window
in time, and the first 100 ms still had a p99 of 400 to 860 ms. A client cannot know that it waits longer than the others.

The server can, because each request carries its remaining time. **Chosen:** a request with less time left than the recent mean may
use up to 35% more of the queue. Four alternating runs each, on a host that withheld 4 to 20%, more from the runs without the rule:

| | p99 of the step's first 100 ms | Failed operations |
| --- | --- | --- |
| Without | 631 to 1,000 ms | 1,254; 8,565; 14,561; 355,249 |
| With | 311 to 371 ms | 0; 212; 822; 1,643 |

The rule takes part of the reserve of other routes, and it cannot order clients whose timeouts differ widely.

## A cut reset the windows

After the split, clients were refused 400,000 to 600,000 times in 150 ms. Each piece had a new queue with a full window, so they
sent their whole backlogs to the source. In some runs the five releases then came 50 ms apart. A piece now inherits its route's window,
or at least 1,024 once it has moved.

A test of the engine went from 10,043 refusals to under 500 (simulated). In four alternating runs on a quiet host nothing failed, and **the
relief did not change**: 1.1 to 1.3 s without, 1.0 to 1.3 s with. The worst p99 of 100 ms was 688 to 827 ms, and 606 to 836 ms.

## Not tried

Windows of 50 ms under overload would gain 25 ms on average. One stalled client could then put a window below the threshold, which
restarts the evidence. The rest of the gap to 0.69 s is the handoff, the source's warm-up and the import beside the backlog.

A stall of all groups at once, as on a shared disk, once lowered every capacity estimate to about 1,000/s. The scheduler then made some twenty
changes to no effect, and 77% of that run failed (measured, once). That is not fixed.

## Sale capacity

At 2.0 to 2.6 million puts/s, a second that is not clean comes alone or in a pair, with a p99 of 60 to 125 ms. It also occurs when the range was
split in advance, and not near the split. Its cause was not traced; all 18 logs share a disk that is near its limit. One group by itself shows
the same: it holds 1 million puts/s for 2 s, but a slow second ended two of three 30 s trials at 650,000.

The first run on a new virtual disk is much slower, because fresh blocks take half the bandwidth: one step at a scale of 620,000 failed 792,279
operations, and the next two none. The reported runs follow a write of 8 to 10 GB.
