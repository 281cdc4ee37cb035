# Checkouts on one stock whose leader has one core

Measured on one machine of 32 cores, alternating commit a407bde0 with later builds, three runs each. There are five groups, eight gateways, no TLS, a paused scheduler and a timeout of 1 s.
Each replica of the stock's group has its own core, which busy loops share in some rows. Successes a second are from the third to the seventh second.

"After" has [script counters](../design/script-counters.md), [carried forgets](../design/carried-forgets.md), the [limit of resolves](../bugs/transactions/resolvers-flood-a-hot-anchor.md) and the
[stock as the first anchor](../bugs/transactions/new-clients-lock-the-stock.md). Rows marked * lack the later fix for preempted scripts.

| Load | Core | Before | After |
| --- | --- | --- | --- |
| 60,000/s from 400 Go clients and 20,000/s of scripts, until 400,000 are sold; checked | Whole | 25,100; 27,000; 30,500 | 72,000; 74,900; 80,000. No script fails |
| The same from 64 clients * | Whole | The generator missed its start in all three | 80,000 twice, with no failure and a p99 under 100 ms; one missed start |
| 36,000/s and 12,000/s * | A third | 6,700; 15,900; 10,200 | 22,700; 28,600; 48,000 |
| 56,000/s and 19,000/s | A quarter | 2,500; 2,500; 1,700 | 14,700; 14,600; 14,500 |
| 56,000/s, tickets beside the stock * | A quarter | 14,100; 20,500; 15,700 | 17,600; 16,900; 17,800 |
| The best second of a ramp to that * | A quarter | 22,000; 17,000; 17,000 | 27,000; 32,000; 22,000 |

The busy loops caused an election in several runs of both builds. In the first row the generator's p99 lag was 141 to 226 ms. With 2,000 clients it was 170 to 810 ms, so those runs measured the generator.

On separate machines with TLS and the background, 100 groups served 30,000 checkouts a second from Go and 10,000 from Redis. 0.7 and 6.4% failed (one run, with one starved client machine and with other changes).
The stock's leader was idle for 9 to 26% of each second, and ran at most five runs of scripts a second. 80,000 a second were not offered to that build.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| The limit | The best run needed 8.5 µs of the leader's core for a commit, so 118,000 a second on this core. The store takes 3.5 to 4.1 µs of that. A core that is half as fast, or has other routes, stays below 80,000 |
| Above the capacity, the goodput is 0.4 to 0.8 of the peak, not 0.85 | A commit then costs 14 to 15 µs. For 16,700 commits, the leader also shed 4,300 to 5,600 operations, answered 1,100 to 2,000 resolves and applied about 6,000 forgets. Sampling took 13 to 17% of its time |
| Redis clients fail once a script takes over 250 ms | Their pools then queue in order. On 36 groups, one of 12 gateways committed about 1,300 scripts a second, and the clients of all counted about 1,000 |

## Wrong guesses

| Guess | Result |
| --- | --- |
| A refusal costs the leader as much as a commit | Only in a frame of its own, as those of resolvers were. Behind gateways, sending refusals took at most 2% |
| The start limiter oscillates at a round trip of 50 ms | Simulated at three times the peak, it sold 13,100 in four seconds. Twice the horizon, a third to a sixth of the gain, or both gave 12,400 to 13,700. Unchanged |
| Carried forgets alone would show under overload | With 2,000 clients the runs varied by more than the gain |
