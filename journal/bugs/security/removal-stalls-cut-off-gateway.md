# One command of a removed user failed all other users of a gateway that was cut off from the catalog

- **Found by** a model tester of the [confirmation of gateways](cut-off-server-keeps-users.md), on real processes.
- **Symptom.** After one `GET` of the removed user, another user's writes to three groups timed out after 1.5 s (5 of 5 runs).
- **Cause.** Nodes refuse an unconfirmed gateway until it has released each invalid login. The closed connection's calls were repeated until their deadline, because only relayed calls were checked against the table.
- **Fix.** A Redis connection's caller has its login. While requests state versions, the calls of an invalid one fail before their next attempt. They time out instead of being denied,
  because a round of scripts runs with the caller of its first request.
- **Test.** `TestGatewayWithoutTheCatalogAppliesNoWriteOfARemovedUser`, whose gateway now has a longer timeout than the test.
- **What stays**, from reading the code. The resolution of a commit with an unknown outcome, and a read that was merged with another connection's, still last until their deadline.
