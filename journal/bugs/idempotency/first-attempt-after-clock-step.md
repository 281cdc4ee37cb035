# A repeat applied again after the caller's clock had stepped back

**Fixed in 0.3.0.** The write states the absolute time, and the proof below holds only for a request that has an age alone; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that read the code while it tested the operator's tools.
- **Symptom.** A stored start time that lay in the future was sent as an age of 1 ms, so a repeat after the retention
  counted as new. So did one after a suspension of the machine, which the monotonic clock omits. Neither was run on
  processes.
- **Cause.** `WithFirstAttempt` sent `time.Since(startTime)`, limited to at least 1 ms.
- **Fix.** The age is the higher of the wall clock's and the monotonic clock's. A start time that is over 15 s ahead
  counts as older than any retention: the repeat gets its stored result, or `ErrRetentionExceeded`. **Open:** a step
  that is smaller than the true age still lowers a stored start time's age. That cannot be detected: the caller then
  sends exactly what one sends whose clock has always been behind, and whose first attempt is recent.
- **Test.** `TestFirstAttemptInTheFutureIsOlderThanAnyRetention`. `TestRepeatAfterAClockStepBack` is expected to fail,
  for the open part.
- **Cost.** A first attempt whose start time is over 15 s ahead is refused until that time is near.

## No fix exists for the open part

Take a retention of 10 minutes, and two histories. In the first, a caller whose clock is 15 minutes ahead writes at 12:00 and
stores 12:15. Its clock is corrected, and a new process repeats the write at 12:20. In the second, all clocks are right, another
order made the write of 12:00, and this order's attempt of 12:15 was lost. At 12:20 the caller, its clock and the cluster time are the
same. So is the group's state, once it has removed the record (`TestRepeatWithOnlyAnAgeAfterAClockStepBackEqualsAValidRetry`). The first
must not apply, and the second must. Keeping records longer only raises the step that is needed, as a longer retention does.

Two partial fixes were not built, because each refuses new writes for as long as its clocks are wrong:

| Option | Covers | Refuses |
| --- | --- | --- |
| Also measure a stored start time against the cluster time | A clock that steps back from the right time | Every write with a stored start time, while the caller is a retention behind the cluster |
| Compare the process's wall and monotonic clocks | A process that runs through the step | Every such write while the clock passes the same times again |
