# Evidence: samplers, sketches and terms

Written before the code. Measurements are in `capacity.md` and `policy.md`.

## Problem

The scheduler must know, within about half a second, that a group is overloaded, which keys cause it and where to cut.
The leader that knows this serves 500,000 operations/s on one core and is the busiest process in the cluster. The
scheduler and the group leader can each be deposed without noticing.

## How the parts fit

1. **Cost.** Each operation has a cost; 1 is a put of 128 bytes. Load is offered cost per second: shed and held-back
   operations count, a retry does not.
2. **Sampler.** A Poisson process over cost selects operations, so an operation that is not selected costs one
   subtraction and one comparison. The total is exact; only its division among routes and keys is sampled.
3. **Key sample.** When a window closes, each warm route's samples are sorted and reduced to equally weighted quantiles.
   They answer "where to cut".
4. **Sketch.** The samples also feed a weighted Space-Saving sketch. It answers "is this one key", with an error bound.
5. **Capacity.** The group divides CPU time into a part per exchange and a part per unit of cost, and corrects the
   result with the latency that it observes. Load over capacity is utilization, the only unit that the policy uses.
6. **Terms.** A window carries the scheduler term and group term under which it opened, and each route's generation.

## What each can get wrong

| Part | Error | Guard |
| --- | --- | --- |
| Served load | Flat at capacity, so 1.1 C looks like 5 C | Count offered load |
| Offered load | Retries multiply it exactly when it matters | The client marks operations that have counted |
| Cost model | A get of a large value looks cheap | Capacity falls by the same factor; a target is never assumed faster than the source |
| Sample | n samples misplace a quantile by about 0.5/√n | Pool several windows; sample faster when load is high or rising |
| Sample | Periodic traffic aliases with a fixed stride | Exponential gaps |
| Sample | An append point looks like a wide, hot span | Choose cuts on earlier windows, validate on the latest |
| Sketch | A newcomer inherits the evicted count, so a cold key can have a large count | Use count minus error |
| Sketch | Its input is a sample, so even the lower bound is noisy | Subtract a sampling margin too |
| Capacity | A batching server uses a whole core at a fraction of its capacity | Marginal cost, not processor use |
| Capacity | One slow fsync looks like a low capacity | Only sustained congestion lowers it |
| Window | A burst touches more windows than its length suggests | Measure the overload's duration, not the window count |
| Window | After a leader change, a partial window looks like low load | Discard the open window when a term changes |
| Window | A paused leader wakes and reports old load | Confirm the term after the close; age by the echoed nonce |
| Window | Load from before a split is blamed on the route after it | Compare generations, on arrival and again at each decision |
| Silence | A group that does not report looks idle | Unknown is neither a target nor a reason to merge |
| Scheduler | A deposed leader appends a decision and commits it in a later term | The command carries its term; the catalog compares it with the entry's |

## Why no clock is needed

A group leader learns term T from T's scheduler, and then opens a new window. So a window stamped T began after T's leader
was elected. The nonce is the scheduler's own monotonic time, which the group only echoes.

## Rejected

- **Exact counters per route:** a route lookup and a shared cache line per operation.
- **A sketch of every operation:** a hash and a heap update per operation, about 50 ns of a 2,000 ns budget, for
  precision that only matters below the threshold of a hot key.
- **Fixed key-prefix histograms:** keys may share a prefix of any length.

## The cost of sampling

Shares of a saturated one-core leader's `perf` profile, for `Recorder.Record` and `Sampler.Tick` together (measured, one
profile of 3 to 4 s each, 5,000 to 7,000 samples).

| | Puts | Gets |
| --- | --- | --- |
| Before | 3.4 to 3.7% | 2.8% |
| Route sizes at most twice a second, instead of in every window | 0.8 points less | no change |
| The sketch scans 32 counters instead of updating a map and a heap | 0.1 points less | 0.15 points less |
| **After** | **2.6%** | **2.6%** |

The per-operation path was suspected, but counting takes only 0.5 to 1%. The largest item was the size estimate, which walks
the write-back cache. The number of samples and their distribution did not change.
