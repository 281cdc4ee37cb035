# Scripts that compute a key timed out under contention

- **Found by** a model that compared common scripts with 0.2.0, on three gateways.
- **Cause.** A run that needed a key outside [its locks](../../design/script-time.md) released them all, and locked the new set. Another writer then took
  the counter from which that key was computed. Each such repeat also counted as one whose key depends on the time, and took an instant twice its duration
  ahead. That duration included the wait for other gateways, which slept under their locks for the same reason, so the leads grew until the timeout.
- **Fix.** The round keeps its locks, and adds the missing keys with the same ID and anchor. It waits only for younger transactions, and otherwise starts again
  as before. A lead follows only two runs on unchanged records.

Committed scripts and the longest latency in 2.5 s (measured: real processes on a shared machine, one run each, so only large ratios count):

| A script that reads `TIME`, and | 0.2.0, beside each run | Before | After |
| --- | --- | --- | --- |
| increments a counter, and writes the order with that number | 410, 329 | 82, 1.03 s | 316, 0.22 s |
| increments a counter, and one for the current millisecond | 172, 193 | 15, and 12 timeouts | 151, 0.22 s |
| increments the counter of a 100 ms window, and reads the previous one | 900, 1,135 | 580, 0.68 s | 1,363, 0.07 s |

**The same review** found that each refused commit of a queue doubled the hold time of its later locks, for as long as the queue stayed busy. A gateway that
died then blocked the key for its whole timeout. The hold time is now that of the previous locks, if they took longer than the estimate.

**Check.** In 60 s with 13 moves, 8 killed and 12 paused nodes, and 9 killed and 5 paused gateways, 8,015 such scripts on up to three groups applied wholly and at most
once, and none of 21,950 reads contradicted a time (measured, one run).

**Tests.** `TestLockOfACounterIsKeptForTheKeyThatIsComputedFromIt`, `TestRefusedCommitsDoNotLengthenLaterLocks`, `TestCommitReplacesAddedLocks`,
`TestFailureToAddLocksReleasesOnlyThose`.
