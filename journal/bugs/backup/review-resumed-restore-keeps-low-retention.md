# A resumed restore left the retention lowered

- **Found by** a model that reviewed the code and ran the programs.
- **Symptom.** After an outage of the catalog, `restore --resume` succeeded, the retention stayed at 1 s, and a repeat
  applied again.
- **Cause.** A restore lowered the cluster's retention for a moment, and kept the original value only in its memory.
- **Fix.** The retention no longer changes. Each group gets the backup's in the log entry that raises its revisions, and
  the catalog notes it only as the shortest that the cluster has had.
- **Test.** `TestRestoreInheritsTheShortestRetentionAndKeepsTheCurrentOne` and
  `TestRestoredClusterRefusesARepeatBeyondTheShortestRetention`.
- **Cost.** A restore needs cluster version 3.
