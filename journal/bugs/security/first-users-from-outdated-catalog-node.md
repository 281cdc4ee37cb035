# A starting gateway took its users from an outdated catalog node

- **Reproduction.** Isolate one catalog node, remove the user `write`, stop the other two, and start a gateway. An `INCR`
  with the removed password applied.
- **Cause.** Every catalog node answers `RegisterGateway` from its local state, and the first reply counted as the table.
- **First fix.** A node without a leader marked its reply. It judged by its own status, which is wrong until it detects the loss of its leader, and while it lags.
- **Options.** An error would also withhold the list of gateways, which needs no leader. A call from the gateway to the leader would fail if it reaches only followers,
  because they forward only the calls of nodes.
- **Fix.** Until its first table, a gateway with credentials sets `needs_current_users`. The catalog node then reads the users from the leader, which confirms its term
  with a quorum. If that fails, the reply has `may_have_outdated_users`, and the gateway takes no table from it. A forced leader first waits for the nodes' tables.
- **That fix added an outage.** With two of three catalog nodes stopped, a restarted gateway answered each command with `not applied`, while a new direct client wrote.
  It also answered `/readyz` with 200 and registered its relay address. No limit was justified, because the storage nodes have the users.
- **Final fix.** After a failed read, the catalog node asks up to four storage groups, needs a majority of one, and takes the newest table. Until it has users, a gateway
  registers no address and is not ready.
- **Limits.** The table of the storage nodes lacks a change that has not reached them, as does that of a running gateway; the command names such nodes.
  A node of 0.2.0 ignores the request, and its reply counts as an empty table. That is right until cluster version 4, which no such member outlasts.
  A catalog that was restored from copies gives its old users until a node reports newer ones.
- **Tests.** `TestStartingGatewayGetsNoRemovedUserFromLaggingNode`, `TestStartingGatewayGetsNoUsersWithoutAnyMajority`,
  `TestStartingGatewayGetsUsersFromStorageNodesWithoutCatalogQuorum`, `TestGatewayIsNeitherListedNorReadyBeforeItsFirstUsers`, `TestForcedCatalogGivesStartingGatewayNoRemovedUser`.
- **Cost.** None for operations. A gateway's start takes one quorum round more, and without a leader 500 ms more.
