# A user beyond its rate held a hot key while it was throttled

- **Found by** a model tester of access control.
- **Symptom.** A Go client with `--rate 600` ran checkouts on two hot counters from 100 callers. Another user's reads of one counter took up to 1.5 s, far longer than beside twenty times the checkouts without a rate.
- **Cause.** Each leader admitted the prepares of one transaction from its own share of the rate. One took its intent, another was refused and repeated with a backoff, and the intent stayed meanwhile.
  A gateway charged a client's transaction twice, as a whole and in its rounds.

## Fix

A transaction waits for the rate before it starts, and never afterwards.

- A prepare may exceed the rate by a second, and a commit by two. The first prepare of a transaction that holds no lock yet may not.
- A leader reports such an overdraft in a response without results, which earlier clients ignore. The engine counts it as a wait of the round, so the limiter of starts that serves overloaded groups holds the next transactions back.
- The user's other operations keep a quarter of the rate during an overdraft. Without that, the transactions of 20 clients starved its gets.
- A gateway admits the whole transaction without an overdraft, and its rounds do not count again. The step of a lent key counts in its prepare, and not again in the commit.

| Option, on paper | Why not |
| --- | --- |
| Release the intents at a refusal, and start again | The aborted attempts use the rate, so few commit |
| Only the overdraft | The debt grows to its limit, where the refusals return |
| Throttle only the first prepare | It sees one group's share. A group with more of the steps still runs out |

## Figures

| | Before | After |
| --- | --- | --- |
| Real processes: the other user's reads in 12 s, and the slowest (measured, one run each) | 239; 1.15 s | 1,085; 0.12 s |
| p99 of those reads in the seven cases of the test (simulated) | 826 to 935 ms | 9 to 18 ms |

**Wrong guess:** that the user got three quarters of its rate because the limiter overreacted. Softer reactions changed nothing; the step of the lent key had counted twice.

## Cost and limits

A user's first burst of transactions may be two seconds of its rate. A direct client of release 0.3.0 does not slow down for an overdraft, so it can reach the limit and hold locks as before. It passed the reproduction, whose first prepare holds no lock.
So can one with more separate processes than the rate permits transactions in a second.

With 1,000 callers the used rate oscillates, and it [exceeded the rate](bursts-exceed-rate.md) after each dip. Changes of the client were no cure: over 8 s, a rate of 600 admitted 607 to 796 a second in 12 seeds, and
596 to 742 if an overdraft counted as at most 200 ms of wait. A bound of 100 ms gave 774 to 932, and an eighth of the window's growth 780 to 986 (four seeds each, all simulated).

**Test.** `TestThrottledUserHoldsNoHotKey`.
