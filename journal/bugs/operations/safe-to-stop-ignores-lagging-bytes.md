# `node safe-to-stop` approves a stop while the remaining follower is half a minute behind

- **Found by** a model tester of replication, on real processes.
- **Trigger.** A follower lags by fewer than 5,000 large entries.
- **Symptom.** With a lag of 151 entries of 500 KB at 20 Mbit/s, the first write succeeded over 31 s after the approved stop.
- **Cause.** `isReplicaHealthy` counts entries, not bytes or time.
- **Status.** Open. A possible fix: report for how long each follower has lacked a committed entry.
- **Test.** `TestStopIsUnsafeWhileTheOtherFollowerLagsByFewLargeEntries`, marked as expected to fail.
