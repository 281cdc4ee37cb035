# Clients never left a gateway that was cut off

A model that tested the Go client found it. Every operation timed out through a gateway that reached no node, while
direct clients worked.

**Cause.** The only health check was a ping, which the gateway answers itself.

**Fix.** After 2.5 s with calls in flight and no result, the client moves its reads and new calls to another path. Sent
writes follow once the catalog no longer lists the gateway: their group may be down instead, and only that gateway can
report them as not applied.

**Tests.** `TestClientLeavesAGatewayThatIsCutOff`.

**Cost.** A client whose only group is down also changes its path. A gateway that reaches some of the groups that a
client uses is not left.
