# A starting gateway takes a removed user from a lagging group

- **Found by** a check of the [fallback to storage nodes](first-users-from-outdated-catalog-node.md), on real processes.
- **Trigger.** The catalog's leader and two nodes of group 2 miss a removal. The other catalog nodes then end, and a gateway starts while the nodes that have the removal are silent.
- **Symptom.** The removed password wrote to group 1 through that gateway, after group 1 had returned and while it refused that password directly.
- **Cause.** A removal is confirmed without a majority of each group, so no set of storage nodes is certain to have it. The gateway did not ask them again.

## Options

These were rejected on paper, from reading the code.

| Option | Why it is not sufficient |
| --- | --- |
| Require a majority of every group at the start | One failed group would then keep a gateway from serving all others while the catalog is down |
| Repeat the read until the catalog's leader answers | It ends the access some time after a newer node returns, but does not prevent it |
| A node sends a newer table in the handshake | It costs requests nothing, and was the first choice. But requests also reach a leader through an aggregator gateway or a follower's detour, without a handshake with it. And the write that causes the dial is already authorized and queued |
| Send nothing to a group until a majority of it has given its table | A gateway that reaches the group only through one follower would never use it. A later leader may have a newer table than that majority |
| Each request states the gateway's current version | The gateway fetches the newer table, and then retries the removed user's refused write with the new version |

**Wrong guess:** that closing a removed user's connections stops its operations. A Redis connection finishes its submitted batches, and those of a closed relay connection
run until the client's timeout. So a request must state the version under which its operations were *authorized*.

## Fix

1. `GatewayList` says whether the first users came from storage nodes. Such a gateway is *unconfirmed*, and repeats `needs_current_users` until the catalog's leader answers.
   Other gateways state no version while their [confirmation lasts](cut-off-server-keeps-users.md).
2. An unconfirmed gateway puts two versions in an optional field of `wire.Request` and `ReadChangesRequest`: the *authorized* one, and that of its table. Aggregators and
   detours copy the bytes. A node of 0.2.0 rejects the former field, so a gateway without a table [encodes its versions differently](#nodes-of-020).
3. A node whose table is newer than the authorized version answers `StatusOutdatedUsers`. The first refusal of a frame has the table, unless the gateway already does.
4. The new table closes the invalid logins. The authorized version rises, or is dropped after a confirmation, once they have been released:
   - A Redis connection releases its login after its last batch, script and large `DEL`. Until then, normally `--timeout`, the refusing group is unavailable through this gateway.
   - A relay connection's operations outlast it. The engine checks their login against the table before each attempt, on every gateway.

| Part of the first design | Why it changed |
| --- | --- |
| The gateway fetches the table with `ReadUsers` | It may reach the leader only through a detour or an aggregator. The refusal takes the same path as the request |
| The engines fail all forwarded calls from before the new table | That fails other users' calls, and needs a barrier through each inbox |
| Mark the logins that a new table closes | A client that has closed its own connection has no login left to mark, and its write still waits |

## Nodes of 0.2.0

During a rolling upgrade, the storage nodes lacked `ReadUsers`, so no majority answered. A gateway that started while the upgraded catalog had no leader served nobody.
Their reply that the method is unknown now counts as the built-in users.

The first fix stated no version while the gateway had no table and believed that the cluster version was below 4. With routes from a catalog node that had missed the end of the upgrade,
it still admitted a removed user. The versions 0 and 0 are now encoded as a present `SendTime` of 0, which no other request has and a node of 0.2.0 ignores. So the engine states them always.

| Option, on paper | Why not |
| --- | --- |
| A node refuses a gateway's requests that state no version | Those of a gateway of 0.2.0 look the same behind an aggregator |
| Ask each group before its first use | As above: the gateway may reach it only through a follower, and a later leader may have a newer table |

## Limits

- A group that has missed the removal admits the user through that gateway, as it does directly, until the gateway has met a newer table.
- No test sends the field through an aggregator.

## Tests

`TestGatewayWithUsersOfALaggingGroupAppliesNoWriteOfARemovedUser` (real processes: Redis commands, a transaction, a script and the relay),
`TestUnconfirmedGatewayForwardsNoWriteOfARemovedUser` (simulated: directly and by a detour, with and without the client's end), `TestUnconfirmedGatewayOpensNoFeedForARemovedUser`,
`TestUnconfirmedGatewayWithoutATableForwardsNoWriteOfARemovedUser`,
`TestGatewayStartsWithoutCatalogLeaderAmongStorageNodesOfThePreviousRelease`.
