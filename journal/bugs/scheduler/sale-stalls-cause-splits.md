# Short stalls of evenly loaded groups caused repeated splits

- **Found by** a model that tested sales.
- **Symptom.** Three groups at a steady 40%, paused four times for 80 ms every two seconds, had two to nine `overload` changes in 40 s.
- **Cause.** A rise was a surplus of the newer half of 2.4 s over the older half. A stall across that boundary, or noise, gave one. The
  burst after the next stall then supplied the higher current load and the backlog.
- **Fix.** The current load must also have a surplus of its own, after subtracting the work that the 600 ms before it have lacked. A stall's
  burst has none. A load with a trend is exempt, because a slow ramp has little surplus in 300 ms.
- **That was not enough.** One real run in three still failed, once with 13 changes. A trace of the forecasts showed three more causes.
  At 600 operations/s, random arrivals alone exceed 25 ms of work, so a surplus must also exceed four standard deviations of the count. After
  a cut, the windows that omit the new routes were the baseline, so each change prepared the next; they no longer count. A fit within one
  long window had no error, so its rounding error was a trend.
- **Failed attempt.** Deleting those windows from the history. That shortened the evidence for the next cut, and an append point was cut 13 times.
- **Tests.** `TestRepeatedStallsAreNoRise`, `TestStallAfterACutIsNoRise`, `TestNoiseBesideStallsIsNoRise`.
- **Cost.** A rise of under 8% of the capacity without a trend no longer makes a backlog trigger at once. Below about 10,000 operations/s,
  a small rise needs more than 25 ms of surplus.
