# Scripts and departed clients under overload

## Problem

Every queue of a gateway was FIFO. Under overload its head is then a request whose deadline is too near, or whose client is about to leave. After a burst of 2 s,
the gateway ran only commands of clients that had closed their connections. A round of scripts was discarded because its oldest job expired during it.

## A close and a half-close look the same

Both are a FIN. Only a write tells them apart, and no byte of the reply is known before the result.

| Option | Outcome |
| --- | --- |
| Drop the work at the FIN | Rejected: `nc` and clients that never read expect their commands to run |
| Probe with TCP urgent data | Rejected on paper: a middlebox that clears the flag puts that byte into the reply |
| **Serve it last** | Chosen. It runs if there is capacity, and otherwise fails as not applied |

A waiting connection polls for `POLLRDHUP`, which consumes no input. A read would have changed what counts as one pipeline.

Dropping alone restores no goodput: the head of a FIFO queue is then the client that leaves next. So a queue serves the newest first for 250 ms after a request has
expired or left. It then refuses those that have waited half their timeout, so that no round inherits a short deadline. A fixed bound on the wait was rejected on paper: it
fails a closed loop that FIFO can serve, and no bound suits every client's timeout.

## Results

Measured on a busy host, one run each: an open loop against a gateway with one thread. Each figure is the range of successes a second, from the third to the sixth second.
The peak is that of 64 connections in a closed loop. With the host's load it varied by a third between runs.

| Bottleneck | Offered | Client timeout | Peak | Before | After |
| --- | --- | --- | --- | --- | --- |
| Script of 1.7 ms, one key | 1,400 | 3 s | 530–610 | 129–256 | 546–814 |
| | 1,400 | 0.5 s | | 0 | 541–678 |
| The same, distinct keys | 1,400 | 3 s | 590–720 | 207–648, at 2 s | 525–585, at 50 ms |
| | 1,400 | 0.5 s | | 0 | **367–415** |
| Script of 0.4 ms, distinct keys | 6,000 | 3 s | 2,400–2,900 | 0–2,237, at 3 s | **573–935,** at 50 ms |
| A group with an artificial limit, distinct keys | 1,900 | 3 s | 550 | 0–1 | 528–554 |
| | 1,900 | 0.5 s | | 0 | 482–565 |

After each overload, the median latency was normal in the second second.

**The bold rows miss 85% of the peak.** A refused request costs about 130 µs there: its read and write, a goroutine, a first run, a load, and polls. At three times capacity, that is most of
what a script of 0.4 ms leaves. In a profile, scripts had 28% of the thread, the replies' writes 9% and the polls 14%. Fewer polls, which the table has, gained nothing measurable.
A refusal before the load would save about a third, extrapolated from that profile.

## Wrong guesses

- **That the interpreters' semaphore was the queue.** With distinct keys, each script ended before another asked for a slot. The backlog was in Go's scheduler, where it also starved the engine:
  goodput stayed at 0 with the new order. A script now yields while it holds its slot.
- **A yield for every round** cost 25% more CPU for cheap scripts on distinct keys (97–105 against 74–84 µs). With one for each millisecond of script time it is 4%.
- **That a script's second run is begun work.** The first run ends at its first key, so it admitted far more than the slots could finish: 123–323 a second, at 200 ms. Priority now starts
  with the third run.

Towards a group, every call of a queue is begun work, except the first of a lone request. A script that releases a polled lock then succeeded in 54 of 62 calls, where none had.

## Refusing before the first run

A lone script now waits in its connection's goroutine once the oldest wait for an interpreter is 20 ms. Every 5 ms a quota of those is admitted, which grows by an eighth while that
wait is shorter, and shrinks by a quarter otherwise. A refused script has had no job, run, load or poll. A count of scripts in flight was rejected on paper, because those of a
stalled group would use it up.

| Script, gateway with one core and TLS | Peak | At three times the peak | Before |
| --- | --- | --- | --- |
| 0.5 ms, busy host, one run | 1,910–2,020/s | 1,615/s, 82% | 624 of 1,770/s, 35% |
| 1.1 ms, quiet machine, three runs | 906–954/s | 746, 905 and 919/s: 79%, 95% and 101% | |

So 85% is missed for short scripts, and in one run of three for the longer one. The read and the write of a refusal take about 30 µs with TLS, so two of them for each success leave
at most 88% to a script of 0.5 ms (extrapolated from a profile). Delegated scripts of 1.4 ms on one key kept their whole peak at five times that (one run).
