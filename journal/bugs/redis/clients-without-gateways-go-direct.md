# clients-without-gateways-go-direct

- **Found by** the model that [ran 2,000 clients on 200 groups](../../design/relay.md#2000-clients-that-know-only-the-catalog).
- **Symptom.** If no gateway accepts connections, all clients go direct. That many connections and small frames overloaded the cluster.
  400 direct clients keep [a fifth](../transactions/limits-many-clients-bypass-gates.md#the-peak-and-three-times-the-peak-on-real-processes) of a stock's peak of checkouts at three times that peak (measured).
- **Cause.** Each client decides alone, and has no other path.
- **Failed attempts.** Two rules in the client ran in the simulation: 210 clients of 32 groups, for 10 s after their only gateway was killed, with one seed.

  | Rule | Direct clients | Succeeded | Failed |
  | --- | --- | --- | --- |
  | All go direct, as now | 210 | 20,431 | 0 |
  | A random half goes direct | 116 | 11,270 | 827 |
  | Each waits for a random time of up to 5 s | 210 | 15,519 | 370 |

  Both fail calls that the cluster could serve, and neither bounds the load: half of enough clients overload it too.
- **Open.** Only the leaders know how many senders they can afford. They would have to admit the same share of the clients, since a client needs all
  of them. That is a new protocol between the groups, and was not built.
- **Test.** `TestManyClientsOfALargeClusterDoNotAllGoDirect` is expected to fail. It shows the decision, not the overload, because the
  simulation charges nothing for a connection.
  `TestHundredsOfDirectClientsKeepThePeakOfCheckoutsInAnOverload` is expected to fail too. It limits the stock's leader to 2,500 frames a second, which carries the peak of 400 direct clients.
  At three times the peak they keep 0.62 of it, and 1.09 through a gateway (simulated). Without that limit they send the leader 5,700 frames a second, and each follower 2,100, where a gateway sends 470 and none.
  No simulated limit gave the measured fifth: 1,500 frames gave 0.72, and 1,000 that delay no frame of a node 0.70. A frame there takes nothing from the capacity for commits.
