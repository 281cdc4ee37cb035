# After the host's clock stepped back, an import fenced no earlier run

- **Found by** a model that read the [previous fix](import-changes-its-job.md). It was not shown on real processes.
- **Symptom.** Without its progress file, a run got a lower epoch than an earlier one, whose delayed put could then overwrite its keys.
- **Cause.** The epoch was the host's wall time.
- **Fix.** It is the cluster time, which ignores the jumps of every wall clock.
- **Rejected on paper.** Asking the groups for the epoch to exceed. If all puts of the earlier run are delayed, no group knows it.
- **Test.** `TestImportEpochIgnoresTheHostClock`. For a while `TestImportFencesEarlierRunsAfterTheClusterTimeStepsBack` replaced it, but that one also passes with the host's time as the epoch.
- **Cost.** One request to the catalog for each run. The cluster time could still step back, so the epoch [no longer follows it](import-epoch-follows-cluster-time.md).
