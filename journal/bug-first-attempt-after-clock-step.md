# A repeat applied again after the caller's clock had stepped back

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
