# Checkout scripts without a run at the leader

## Problem

On 200 groups, nearly all Redis checkouts failed, also at 5,000 a second. The counters of that run and profiles of one machine show three causes (measured):

| Cause | Measurement |
| --- | --- |
| The stock's leader ran each script again | 14 to 17 µs a script on a fast core, against 10.6 µs for a whole Go checkout. 20,000 a second would fill a third of that core, and most of a slow one |
| Runs and other writes of the stock took turns | Each held commit is dispatched by itself: 7% of the leader's time in that run, beside 5% for the Lua |
| A round waited for its buyers' groups twice | An operation had a median of 50 ms and a p99 of 480 ms there. The load and the prepares each wait for the slowest key |

The benchmark's pools hold 250 ms of their rate. Above that latency, a command waits for its connection until its timeout: the gateways committed 4,800 scripts a second, of which the clients counted 500.

## Options

| Option | Outcome |
| --- | --- |
| A faster interpreter | Not built. At most half of the first cause, and none of the others |
| The leader predicts other writes for its runs | Not built. It removes only the turns |
| Recognize the usual script by its syntax | Rejected on paper. A variable or an `or 0` would miss it |
| A special value that every library function must know | Rejected on paper. One function that forgets it gives a wrong answer |
| **A tracked value that exists only where the compiler has seen its consumer** | Chosen. Every other consumer gets a plain value, and the round then needs its run as before |

## Design

A `GET` or an increment returns a `lua.Tracked` only to a condition, a comparison, `tonumber`, a variable, a call statement or the result of the chunk. A comparison narrows the interval of stored values for which
the run is the same. If nothing needs the exact value, the round commits an increment with that interval as its bounds. That is an ordinary transaction, so it needs no cluster version.

| Case | Handling |
| --- | --- |
| The reply is the counter | It is shifted by the difference between the committed and the evaluated value |
| The stock has left the bounds | The round repeats, and leaders run the rounds of the next 100 ms |
| Another key of the anchor's group keeps changing | Leaders run the rounds of the next 10 s |
| The stock is sold out | Its revision stays, so the gateway commits its conditions itself |
| A key is only incremented, as a buyer's count is | Its step has no revision. Later rounds skip the load at that index of `KEYS`, and evaluate again if a script needs it after all |
| The gateway is preempted during a run | It repeats that run twice, before the script returns to the gateway |

**What failed first.** On four overloaded cores with 32,000 checkouts a second offered, 36 to 39% of the scripts failed, and 7,900 to 8,400 checkouts succeeded (measured, two runs, shared machine). A trace showed two causes.
A run that was preempted for 20 ms returned its script to the gateway, which failed three times and then locked the stock. And a buyer's key that was locked twice counted as a changing key of the anchor's group,
which started 10 s of runs. Without both, 0 to 0.3% failed, and 16,800 to 18,000 succeeded (two runs, not alternating).

**Model.** `TestRunHasTheSameEffectsOnEachValueOfItsInterval` draws 4,000 scripts that use a counter in any way, and runs each again on the other values of its interval.
`TestHotStockUnderRandomFaults` checks that no two checkouts see the same stock. `TestScriptsOnAHotStockNeedNoRunAndNoLoadOfTheirBuyers` counts the operations.

## Not changed

Scripts that use `TIME` stay slow on a contended key. They [lock their keys](script-time.md) before they take the time, so all gateways take turns, and the key's other writers wait. No interval helps: the
promise is that no read follows the script's time and precedes its write.
