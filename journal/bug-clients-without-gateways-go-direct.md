# clients-without-gateways-go-direct

- **Found by** the model that [ran 2,000 clients on 200 groups](relay.md#2000-clients-that-know-only-the-catalog).
- **Symptom.** If no gateway accepts connections, all clients go direct. That many connections and small frames overloaded the cluster.
- **Cause.** Each client decides alone, and has no other path.
- **Fix.** Open, and not tried. Clients that kept waiting would fail every call, also where the cluster could serve them. A fix needs
  the cluster to admit only a share of the clients.
- **Test.** `TestManyClientsOfALargeClusterDoNotAllGoDirect` is expected to fail. It shows the decision, not the overload, because the
  simulation charges nothing for a connection.
