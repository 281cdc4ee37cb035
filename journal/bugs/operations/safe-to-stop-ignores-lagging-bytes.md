# `node safe-to-stop` approves a stop while the remaining follower is half a minute behind

- **Found by** a model tester of replication, on real processes.
- **Trigger.** A follower lags by fewer than 5,000 large entries.
- **Symptom.** With a lag of 151 entries of 500 KB at 20 Mbit/s, the first write succeeded over 31 s after the approved stop.
- **Cause.** `isReplicaHealthy` counts entries, not bytes or time.
- **Fix.** A leader reports a follower as recovering once it has lacked a committed entry for a second, or lacks 64 MiB of them (`lagMeter`). That needs no new field,
  and also reaches `status`, the choice of targets, drains and the balancing of leaders. Such a follower no longer makes the other one redundant, so a damaged replica waits for it before it erases itself.
- **The first second.** A report may predate one large write. So `node safe-to-stop` also compares the logs of the remaining replicas, and gives each 500 ms to receive the longest one.
- **Not built:** a limit of bytes alone. One of 16 MiB is 40 ms of a fast group's writes, and half a minute at 4 Mbit/s.
- **Cost.** A refusal may take 500 ms. A group whose follower lags by a second counts as degraded.
- **Tests.** `TestStopIsUnsafeWhileTheOtherFollowerLagsByFewLargeEntries`, `TestFollowerIsBehindUntilItHasCaughtUp` and `TestLagMeterCountsBytesAtOnce`.
