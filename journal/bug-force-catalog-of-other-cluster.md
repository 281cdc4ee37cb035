# `node force-recover catalog` forced the catalog of another cluster

- **Found by** a model that tested the [previous fix](bug-force-recover-wrong-group.md).
- **Symptom.** A lagging catalog node of another cluster had restarted at the address of a lost one. The command forced it, and that cluster later had two catalog leaders.
- **Cause.** Without a catalog leader, the command knew no cluster ID, and took the first endpoint that accepted. `node declare-lost` had the same mistake.
- **Fix.** Both first ask every endpoint for its cluster, and refuse if two differ. The forced recovery then requires that cluster of the node that it forces.
  A declaration does not, because it may need a survivor that stopped before its first registration, and so knows no cluster ID.
- **Test.** `TestCatalogRecoveryRefusesEndpointsOfTwoClusters`.
- **Cost.** The forced recovery takes up to a second longer.
- **Limit.** If only the other cluster's node answers, the endpoints name that cluster. Only TLS tells the two apart then.
