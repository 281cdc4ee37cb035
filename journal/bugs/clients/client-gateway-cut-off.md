# Clients never left a gateway that was cut off

A model that tested the Go client found it. Every operation timed out through a gateway that reached no node, while
direct clients worked.

**Cause.** The only health check was a ping, which the gateway answers itself.

**Fix.** After 2.5 s with calls in flight and no result, the client moves its reads and new calls to another path. Sent
writes follow once the catalog no longer lists the gateway: their group may be down instead, and only that gateway can
report them as not applied.

The first version missed a gateway that is cut off from only some groups, because other results kept arriving. So 2.5 s
of failures for lack of a leader count too.

**Tests.** `TestClientLeavesAGatewayThatIsCutOff`, `TestClientLeavesAGatewayThatReachesOnlySomeGroups`.

**Cost.** The clients of a group that is down also change their path.
