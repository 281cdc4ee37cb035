# A script got the error of a limit that it had exceeded on records of two instants

- **Found by** a model tester of transactions, on real processes.
- **Symptom.** A script read a declared key and a computed one, which another client advanced together, and looped between their values. 19 to 22 of about 400 calls got
  `the script allocated more than 32 MiB`, although no state of the store causes that.
- **Cause.** A run uses the records of several loads, and of its queue's last round. Only the commit verifies them, and a run that exceeds a limit has none.
- **Fix.** A round's first job gets only 20 ms on such records. If it fails, its keys are read in one load, and it runs again with the whole limit. Should that run need further
  loads, the queue reads the revisions again before the error is the reply, and a change counts as a conflict.
- **The first fix** had only that verification. A model tester of feeds showed that a hot key has always changed after 0.7 s: an endless script ran until its timeout of 1.4 s,
  and 1% of the other scripts on that key timed out behind it.
- **Cost.** Up to 20 ms and one load for a script that is slower than that, or rightly exceeds a limit.
- **Tests.** `TestLimitIsReportedOnlyForTheRecordsOfOneInstant`, `TestLimitIsNotReportedForTheRecordOfAnEarlierRound`, `TestRunawayJobOnAChangingKeyGetsItsTimeLimitOnce`.
