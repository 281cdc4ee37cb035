# `status` omitted what a leaderless catalog waits for

- **Found by** a model that tested votes and declarations.
- **Symptom.** With a minority of the catalog lost and the survivors restarted, up to 29 of 30 calls of `status` named neither the wait nor `declare-lost`.
- **Cause.** A call to a group returned its last attempt's error, which was mostly that of a lost node.
- **Fix.** The error also has the latest reason that a running replica gave.
- **Test.** `TestGroupCallReportsWhyARunningReplicaIsUnavailable`.
- **Cost.** None.
