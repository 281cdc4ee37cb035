# The cluster version rises beside a cut-off spare of the previous build

- **Found by** a model that tested upgrades.
- **Symptom.** Every node but one spare was upgraded. After a partition of that spare for 12 s, the cluster version was 3, and no node could
  return to release 0.1.0. The manual promised that return until the last node had started the new build. No data is affected.
- **Cause.** `raiseClusterVersion` ignores a spare that sends no heartbeats.
- **Open.** The catalog cannot distinguish that spare from a dead one. If it waited for both, one dead spare would keep a cluster at version 2, without
  the fixes for lost writes. That was not tried; `TestClusterVersionRisesOnlyOnceEveryRunningNodeHasStoredIt` forbids it.
  To keep the return possible, upgrade a member last.
- **Test.** `TestPartitionedSpareOfThePreviousBuildDelaysTheClusterVersion` is expected to fail.
