# A group that slowed under steady load was relieved only after operations had timed out

- **Found by** the fleet runs ([step-trace.md](../../measurements/step-trace.md)), and reproduced by a model that tested sales.
- **Symptom.** A group at 70% that was throttled to a third of its capacity had its first change after 2.8 to 7 s. Thousands of puts failed.
- **Cause.** A backlog triggered only with a risen load. What remained was the capacity's ceiling, which takes two seconds of congestion.
- **Fix.** A backlog also triggers if it has grown in both halves of 600 ms, and the group has served a part of its load in each. A stall
  fails the second condition. A group that falls behind reports windows of 100 ms.
- **Failed attempt.** That rule alone, as in the reverted commit 03e03ca. Two windows of 500 ms spread a stall of 300 ms over a second of
  partial service, and it split the route. So the window in which the backlog began does not count. With thirds of 200 ms, one
  pause of the throttled group filled a third and restarted the count: 1.6 s in one real run of three.
- **Tests.** `TestGroupThatSlowsUnderSteadyLoadIsRelievedWithinASecond`; `TestStallOfAnyPhaseIsNoSlowdown` fails the first attempt.
- **Cost.** A group that is behind sends five times as many reports. A partial stall of over 600 ms, such as one of writes beside reads, now
  causes a relief.
