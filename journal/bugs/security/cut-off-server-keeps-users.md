# A server that was cut off from the catalog served a removed user without a time limit

- **Found by** a model that audited the stated limits of the manual.
- **Symptom.** With the links between a gateway and the catalog blocked, `user remove` returned without a warning, and the user went on writing through that gateway.
  A storage node without the catalog did the same for direct clients.
- **Cause.** Only the reply to a heartbeat carried the users.

## Fix

The [mechanism for a starting gateway](first-users-from-lagging-group.md) now covers its whole life. A table is *confirmed* for 2 s from the start of a heartbeat that the catalog's
leader has answered. Outside that time each request states the table's version, and a node with a newer table refuses it. The leader keeps a heartbeat for 2.5 s, and
`user remove` waits for each gateway that it keeps. So when the command returns, a gateway has the change or states its versions.

- The expiry is in the snapshot that an engine loads for each task. A timer would let a request pass it after a pause of the process.
- A heartbeat only extends a confirmation, once [a quorum has confirmed its leader](deposed-leader-confirms-gateway.md). An expired one needs the linearizable read, which a forced leader fails.
- A storage node whose registration fails reads the users from the other members of its group, once a second. That left a group whose members were all cut off (`cut-off-group-keeps-users`),
  so it also asks two relays: nodes of the next group and of a distant one, which the catalog names and the node stores.
- Reports of gateways have a random instance ID. Two gateways with one advertised address had shared a report, so the command had waited for only one.

| Option | Why not |
| --- | --- |
| Always state the versions | Nodes often learn of a change before a gateway. Each removal of an active user would then stop all others for up to `--timeout`, until its commands have ended |
| Serve nobody without a confirmation | An outage of the catalog would stop every sale |
| Put the table's version in each response | The write that brings the news has applied by then |

## Beside release 0.3.0

Its nodes close a connection whose request has the versions, and have users but no `ReadUsers`. A gateway that started without a catalog leader during the upgrade would have served nothing,
on a table that nobody had checked. Below cluster version 5 a gateway now states only the zero versions, which those nodes ignore, and no leader refuses them. The first refusal tells a gateway
that the cluster has version 5. The reply "unknown method" counts as the built-in users only below version 4. Until the upgrade has ended, a cut-off gateway behaves as in 0.3.0.

## Cost and limits

- An unconfirmed gateway's requests have up to 12 bytes more. A removal with a command in progress [stops such a gateway](removal-stalls-cut-off-gateway.md) until that has failed.
- While the catalog is down, each storage node makes two more calls a second.
- A group that reaches neither the catalog nor a relay still admits a removed user's direct clients, and the command names its nodes. It receives the same as during an outage of the catalog
  and those relays, which must not stop a sale. A gateway must not give it the table, because its certificate could then create an admin; nor the command, because an admin could then send a version that no removal exceeds.
  So `cut-off-group-keeps-users` stays open, and `TestGroupThatReachesNoOtherNodeRefusesARemovedUser` is expected to fail.
- A cut-off gateway without any request learns of nothing, so its `AUTH` and its metrics still accept the password.

## Tests

`TestGatewayWithoutTheCatalogAppliesNoWriteOfARemovedUser`, `TestConfirmationExpiresUnlessItIsRenewed`, `TestNodeWithoutTheCatalogTakesTheUsersOfItsGroup`,
`TestGroupWithoutTheCatalogRefusesARemovedUser`, `TestGroupThatRestartsWithoutTheCatalogLearnsOfARemovedUser`, `TestGatewaysWithOneNameHaveSeparateReports`, `TestUnconfirmedGatewayServesAmongStorageNodesOfTheLatestRelease`.
