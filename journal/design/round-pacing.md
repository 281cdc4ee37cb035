# Pacing a leader's rounds

## Problem

A leader started an entry or a quorum round whenever one had ended. At 10,000 operations/s through 20 gateways, an operation cost about 300 µs of CPU, and the leader used 0.9 cores.
The target was 35 µs in storage and 60 in all, for at most 1 ms more at the median, and none for a lone client.

## Results

Measured with `go run ./benchmarks/normalload -duration 4s` on eight cores of a host with a load average of 120 to 200 on 32, with TLS, fsync and checked answers. The builds alternate, three runs each.
CPU is in µs for an operation. "Before" is commit `3ff56d20`.

| 10,000/s | Storage | Gateways | All | p50, ms |
| --- | --- | --- | --- | --- |
| Before | 167, 174, 174 | 163, 152, 157 | 337, 334, 338 | 4.0, 3.6, 3.2 |
| Rounds 1.5 ms apart | 132, 124, 138 | 151, 141, 152 | 290, 270, 297 | 3.7, 3.2, 4.3 |
| **Also fewer keep-alive frames between gateways** | 129, 126, 130 | 130, 123, 135 | 265, 255, 273 | 3.6, 3.2, 3.6 |

| Closed loop | Before | After |
| --- | --- | --- |
| One caller: p50, ms | 1.11, 1.28, 1.02 | 0.93, 0.89, 0.89 |
| 16 callers: operations/s | 6,767, 6,798, 8,072 | 8,151, 6,041, 8,902 |

**The CPU targets are missed.** A busy host slows the rounds, which batches them already, and its stalls can mislead the trial below. On a quieter one, a prototype with a fixed 2 ms took storage from 175 to 49 µs
and all from 280 to 119, for 0.8 to 1.2 ms more at the median (measured, on tmpfs). The final code was not measured there.

What remains is the cost of frames. Each gateway gets 500 operations/s, so nearly every operation has its own two sends, two receives and two wake-ups there, and a receive and most of a send on the leader. In a profile,
`sendto` was 28% of the leader and 33% of a gateway, and a follower spent 38% on its log. The prototype reached 58 µs in all only with one gateway. With 20, that needs frames that carry several operations, and so a linger of
several milliseconds or a second hop. Neither was built for a fast network.

## When to delay

| Option | Result |
| --- | --- |
| Always | A lone client would wait for nearly the whole interval. Not built |
| Until requests stop arriving well before a delay ends | 16 callers fell from 9,210 and 7,794/s to 5,935 and 6,233, at no lower cost. Their requests arrive late in the interval if rounds are slow. Removed |
| **While requests overlap, and a trial shows that the delay does not lower their rate** | The rows above. A trial runs 512 operations without pacing and 512 with it, about every 3 s |

Operations of transactions, scripts and large reads start a round at once, and so do 32 operations. The reads of a paced round share its entry if a sync takes at most 0.5 ms; that was not measured by itself.
The first version also paced on a slow network, where it raised the p99 one second after a burst from under 90 to 126 ms (simulated).

## Transactions and failure detection

A review switched only the pacing off, in turn (measured on four reserved cores of a busy host, tmpfs, TLS, checked answers). A lock lasts about as long as its transaction, and was not timed by itself.

| Figure, ms | Not paced | Paced |
| --- | --- | --- |
| p50 of 100 two-phase transactions/s, beside two streams of 4,000 gets and puts/s | 2.7, 2.3, 2.5, 4.3 | 3.1, 2.4, 2.4, 2.6 |
| Their p99 | 25, 13, 16, 24 | 31, 12, 11, 22 |
| p50 of those gets and puts | 1.0, 0.9, 1.0, 1.8 | 1.9, 1.6, 1.6, 1.7 |
| Time to a new leader, `benchmarks/silent/run.py pause --rate 10000`, median of two | 93, 88, 93 | 100, 93, 108 |

Transactions do not slow down beyond the noise. A failover may take about 10 ms longer, and no operation failed. The pacing stays.

**Limits.** A closed loop over many groups looks open to each of them, so its operations can wait. Merged reads keep one request in flight, so they look closed, and are probably not paced.
