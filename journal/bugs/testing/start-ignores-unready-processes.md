# `cluster start` reported success although a process was not ready

Found by a model that read `localcluster` for the cause of a failure of `TestStartSavesTheRolesAfterAReplacement` in CI. Its message was not kept, and 157 repetitions
with `-race`, freezes or disk stalls passed. Reading gave two causes, and a test now shows each. The other is a [stall of the catalog's leader](../operations/catalog-stall-makes-nodes-unresponsive.md).

**Cause.** All started processes together had 15 s to become ready, and after that the command went on. The limit is meant for a restarted replica, which may catch up for
long while its group serves. But it also covered the gateways, and the spares and voters of a new cluster. One slow replica used it up for all processes behind it.

**Fix.** Only the nodes of an existing cluster may stay unready. Any other process has the command's 90 s, and the error names it.

**Tests.** `TestOnlyARestartedNodeMayStayUnready` and `TestRestartWaitsForAGatewayBehindAnUnreadyNode`.

**Ports.** Three tests took a port from a temporary listener, which another socket could get first. They use `suite.ReserveAddress`.
