# A force-recovered catalog reopened a finished restore

- **Found by** a model that tested the operator's tools.
- **Symptom.** The survivor had missed the end of a restore. Backups were refused, and the `--resume` that `status` advised brought back a deleted key.
- **Cause.** The catalog trusted its record of an unfinished restore, although the lost entries could have ended it.
- **Fix.** A forced recovery clears that record, so `--resume` is refused for a cluster with keys.
- **Test.** `TestForcedCatalogHasNoRestoreToResume`.
- **Cost.** A restore that really was unfinished must be repeated into a new cluster, and only the failure of its command says so. The same
  already held if the survivor had missed its start.
- **A bug of the fix.** `restore --abandon` was refused too, so nothing could fence a suspended run. After a forced recovery it now passes the raised epoch to the
  groups (`TestRestoreThatAForcedCatalogHasClearedCanBeAbandoned`). On such a cluster it also succeeds if no restore was running.
