# After `clock accept` set the time back, an import fenced no earlier run

- **Found by** a model that read the limits in the guarantees, and shown on real processes.
- **Symptom.** A run began under a cluster time that was an hour ahead. After `clock accept`, a run without its progress file finished, and a late put of the first overwrote a key.
- **Cause.** The epoch was [the cluster time](import-epoch-follows-host-clock.md).
- **Fix.** The catalog's leader issues the epoch, after a quorum has confirmed its term: the term in the upper 32 bits, and a counter in the lower.
- **Rejected on paper.** The revision of the settings needs the admin role, which an import does not. The rank of the clock's timeline starts again after a full restart.
  The catalog's log time stands still after a step back, so two runs would be equal.
- **Test.** `TestImportFencesEarlierRunsAfterTheClusterTimeStepsBack`.
- **Cost.** One method of the catalog, from cluster version 3. It stores nothing.
- **Second fix.** Two forced recoveries of the catalog from equally old disks can repeat a term. Each recovery now continues the epochs above those of the groups (`TestImportEpochsRiseAcrossTwoForcedCatalogs`).
