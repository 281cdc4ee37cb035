# A restore returned before the groups had their retention back

- **Found by** a model that tested backups.
- **Symptom.** Up to 50 of 50 writes directly after a restore applied again 40 s later.
- **Cause.** A restore lowered the cluster's retention for a moment, to tell the groups the backup's. It did not wait
  until they had the original one again.
- **Fix.** The retention no longer changes. Each group gets the backup's in the log entry that raises its revisions, and
  the catalog notes it only as the shortest that the cluster has had.
- **Test.** `TestRestoreInheritsTheShortestRetentionAndKeepsTheCurrentOne` and
  `TestRestoredClusterRefusesARepeatBeyondTheShortestRetention`.
- **Cost.** A restore needs cluster version 3.
