# `node force-recover catalog` forced the catalog of another cluster

- **Found by** a model that tested the [previous fix](force-recover-wrong-group.md).
- **Symptom.** A lagging catalog node of another cluster had restarted at the address of a lost one. The command forced it, and that cluster later had two catalog leaders.
- **Cause.** Without a catalog leader, the command knew no cluster ID, and took the first endpoint that accepted. `node declare-lost` had the same mistake.
- **Fix.** Both first ask every endpoint for its cluster, and refuse if two differ. With `--dir` the ID is known, and they skip the other cluster.
- **Failed attempt.** The first version compared the endpoints' descriptions. But a client's handshake keeps the first cluster that it reaches, so the other cluster's
  nodes never described themselves. The test's nodes had no ID in their handshakes, and hid that.
- **Test.** `TestCatalogRecoveryRefusesEndpointsOfTwoClusters`.
- **Cost.** The forced recovery takes up to a second longer.
- **Second fix.** If only the other cluster's node answered, as while the survivor was paused, the endpoints named that cluster. The command now needs `--cluster-id` unless the
  [endpoints identify the catalog](../../design/forced-catalog.md) (`TestCatalogRecoveryForcesNoOtherClusterWhileTheSurvivorIsPaused`).
