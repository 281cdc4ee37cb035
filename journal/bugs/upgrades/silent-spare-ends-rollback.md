# The cluster version rises beside a cut-off spare of the previous build

- **Found by** a model that tested upgrades.
- **Symptom.** Every node but one spare was upgraded. After a partition of that spare for 12 s, the cluster version was 3, and no node could
  return to release 0.1.0. The manual promised that return until the last node had started the new build. No data is affected.
- **Cause.** `raiseClusterVersion` ignores a spare that sends no heartbeats.
- **Fix.** A spare delays the version until it has been silent for 45 s instead of 2.5 s, which covers its restart and a short partition. The time counts in the log,
  so an election does not restart it. A recovery does not wait.
- **Open** after 45 s. A spare that is cut off for good sends the same as a dead one, and a dead one must not keep a cluster from the fixes of the next version. So any rule has a timeout.
  To keep the return possible for longer, upgrade a member last.
- **Tried, not kept.** Without the timeout this bug's history holds, but `TestClusterVersionRisesOnlyOnceEveryRunningNodeHasStoredIt` fails. It kills a spare after the members' upgrade, which gives the catalog the same
  heartbeats as the partition. So waiting only for the spares that were up at the start of the upgrade would fail it too.
- **Test.** `TestPartitionedSpareOfThePreviousBuildDelaysTheClusterVersion`.
