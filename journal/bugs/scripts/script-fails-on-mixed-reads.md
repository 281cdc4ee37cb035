# A script got the error of a limit that it had exceeded on records of two instants

- **Found by** a model tester of transactions, on real processes.
- **Symptom.** A script read a declared key and a computed one, which another client advanced together, and looped between their values. 19 to 22 of about 400 calls got
  `the script allocated more than 32 MiB`, although no state of the store causes that.
- **Cause.** A run uses the records of several loads, and of its queue's last round. Only the commit verifies them, and a run that exceeds a limit has none.
- **Fix.** Before such an error is the reply, the queue reads the revisions again. A change counts as a conflict, so the job runs again, and reserves the key after three.
  Running every such job again on one load was the alternative. That doubles the time of a script that rightly exceeds its time limit, and never ends for one whose keys change.
- **Cost.** One read for a rightful error, unless all records are from the round's first load. The inconsistent run itself still takes its time.
- **Tests.** `TestLimitIsReportedOnlyForTheRecordsOfOneInstant`, `TestLimitIsNotReportedForTheRecordOfAnEarlierRound`.
