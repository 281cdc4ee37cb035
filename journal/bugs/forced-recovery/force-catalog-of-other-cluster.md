# `node force-recover catalog` forced the catalog of another cluster

- **Found by** a model that tested the [previous fix](force-recover-wrong-group.md).
- **Symptom.** A lagging catalog node of another cluster had restarted at the address of a lost one. The command forced it, and that cluster later had two catalog leaders.
- **Cause.** Without a catalog leader, the command knew no cluster ID, and took the first endpoint that accepted. `node declare-lost` had the same mistake.
- **Fix.** Both first ask every endpoint for its cluster, and refuse if two differ. With `--dir` the ID is known, and they skip the other cluster.
- **Failed attempt.** The first version compared the endpoints' descriptions. But a client's handshake keeps the first cluster that it reaches, so the other cluster's
  nodes never described themselves. The test's nodes had no ID in their handshakes, and hid that.
- **Test.** `TestCatalogRecoveryRefusesEndpointsOfTwoClusters`.
- **Cost.** The forced recovery takes up to a second longer.
- **Limit.** If only the other cluster's node answers, the endpoints name that cluster. Only TLS tells the two apart then.
- **Open.** That includes a survivor that is silent for over a second. `TestCatalogRecoveryForcesNoOtherClusterWhileTheSurvivorIsPaused` is expected to fail.
