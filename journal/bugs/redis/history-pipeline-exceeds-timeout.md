# A small pipeline on a dead group got its last reply after 16 s

- **Found by** a model that checked clients' histories.
- **Symptom.** Each command of a pipeline took about 150 ms more, although all had arrived together and the timeout was 1.5 s.
- **Cause.** The first 100 ms of a batch do not count towards the timeout of the backlog, and earn a refund. A batch that timed out
  that early left as much time for the next one.
- **Fix.** If a batch fails at its deadline, the whole wait for it counts.
- **Test.** `TestCommandsThatTimeOutEarlyShareTheirTimeout`.
- **Cost.** None.
