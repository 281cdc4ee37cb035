# A checkout script on two hot counters fails calls through many gateways

- **Found by** a model tester of transactions, on real processes.
- **Trigger.** 128 connections on 16 gateways run a script that writes a stock and a total on different groups, which the scheduler does not colocate.
- **Symptom.** Half of the calls failed on release 0.3.0, and 2% in the latest run. Release 0.2.0 fails almost none.
- **Cause.** Only the anchor is evaluated at the leader. The total is prepared on the condition of its revision, so the gateways' rounds fail each
  other, and delegation delays the reservation that would end that.
- **Fix.** After two lost races for a listed key within a second, a gateway's rounds lock that key before they run, in one queue. The prepare takes the place of the lock, and
  keeps its condition, so the lock only orders the rounds. The stock is still evaluated at its leader, and never locked.
- **Result.** The first case failed 0.1, 1.7, 2.0, 7.5 and 11% of its scripts, at 308 to 638 a second (measured, five runs on four busy cores).
  An earlier form failed none in its only run. Failed scripts beside as many transactions on the stock
  (simulated: three gateways, a timeout of 1 s, seeds 1 to 5):

  | Round trip; scripts a second | Before | After |
  | --- | --- | --- |
  | 1 ms; 1,000 | 61 to 91% | 0 |
  | 4 ms; 750 | 63 to 90% | 0 to 0.6% |
  | 5 ms; 1,000 | 68 to 92% | 0 to 6% |
  | 10 ms; 300 | 59 to 92% | 0 in three seeds, 0.7% and 31% |
  | 20 ms; 150 | 89 to 90% | 11 to 29% |

- **What failed on the way** (simulated).

  | Form | Outcome |
  | --- | --- |
  | Each lane locks the key | Lanes of one script each took a turn: 32 to 37% failed at 5 ms |
  | Load the key, run, lock and run again | The load waited for the turns of all gateways too, and was then taken for a stalled group |
  | Halve the round after a lost race for a seat | That gateway fell behind, because a short round takes a whole turn |
  | Keep a script that has expired during the wait | Its round was dropped, and so was each later one: up to 96% failed at 20 ms |

  Two more forms were measured on the first case, and not kept. Locking after the first loss of a key that many scripts share failed 0, 0, 4 and 5%. Also spending no credit on that key failed
  0, 0, 0, 4 and 14%. Their runs are either fast without a failure, or at most half as fast; the cause of the slow ones is unknown.
- **Status.** Open in part, as `scripts-on-two-hot-groups`. A turn takes 8 to 12 round trips for at most 128 keys, so the rate is bounded, and each gateway waits for all others. The lanes that had
  begun before the first lock each take a turn. Scripts whose other writes depend on the stock are unchanged: at 100 a second, a dependent key fails up to 11% at 4 ms and 25 to 44% at 10 ms,
  and a dependent value up to 6% at 10 ms. An exclusive lock of the stock, in place of the shared reservation, might serve those; it was not tried.
- **Tests.** `TestScriptsTakeTurnsAtASecondHotKey`. Since [script counters](../../design/script-counters.md), `TestScriptsWriteTwoHotKeysOnDifferentGroups` requires that none of 1,000 scripts a second fails
  at 5 ms, on four seeds. At 20 ms it is expected to fail: 61% of them did (simulated, one seed).
