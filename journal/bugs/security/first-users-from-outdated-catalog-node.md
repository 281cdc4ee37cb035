# A starting gateway took its users from an outdated catalog node

- **Reproduction.** Isolate one catalog node, remove the user `write`, stop the other two, and start a gateway. An `INCR`
  with the removed password applied.
- **Cause.** Every catalog node answers `RegisterGateway` from its local state, and the first reply counted as the table.
- **Options.** An error from a node without a leader would also withhold the list of gateways, which needs no leader.
  A read barrier is exact, but a gateway that reaches only followers would serve no key.
- **Fix.** A node that has no leader or has not caught up sets `may_have_outdated_users`. A gateway with credentials takes
  no first table from such a reply. A 0.2.0 catalog has no users and never sets the field, so its replies count.
- **Remaining.** The node judges by its own status, which is wrong until it detects the loss of its leader, and while it
  lags slightly.
- **Tests.** `TestCatalogNodeWithoutLeaderMarksUsersOutdated`, `TestFirstUserTableRequiresCurrentCatalogNode`.
- **Cost.** None for operations. A gateway that starts during an election waits for a later heartbeat.
