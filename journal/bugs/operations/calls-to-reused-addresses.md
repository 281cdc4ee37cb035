# Calls reached another process than the one that an address stood for

- **Found by** a model that read every method for the mistake behind [the forced recovery of the wrong group](../forced-recovery/force-recover-wrong-group.md).
  It found no further way to lose a write, except for the short window in symptom 4.
- **Symptoms.** The first two were shown on real processes after a power loss, each with a control at unused addresses. The others were shown by tests only.
  1. The survivors of group 1 had new addresses, and nodes of group 2 had their former ones. `node declare-lost` printed "Every group serves"
     and exited with 0, but group 1 stayed down. Its progress line even advised declaring a running node of group 2 lost. Without the reuse,
     the first run failed, because it never read the new addresses.
  2. A storage node had the address of a lost catalog node. `node declare-lost` took that node's leader for the catalog's, and never restored
     the catalog.
  3. A gateway at a catalog endpoint made `node declare-lost` fail at once.
  4. `node force-recover` checked the process, but repeated a call that failed for 10 s, to whichever process then had the address.
  5. A host name that had once resolved to another node stayed connected to it, because `DescribeProcess` succeeds there, and only failures
     replaced a connection. An empty catalog node then never found its group, so that the catalog stayed without a leader, and the check
     before a stop named a healthy member as down.
- **Cause.** `DeclareLost`, `ForceReplica` and `DescribeProcess` name no receiver.
- **Fix.** `callReplica` asks a process for its group, and sends the call on a connection whose handshake requires that node's name
  (`rpc.NewNodeGroup`). Nodes of release 0.1.0 state both, whereas they would ignore a new field in the request. `node declare-lost` reads
  the addresses again while a survivor does not answer. The reply to a method with `SucceedsAnywhere` keeps no connection in use.
- **Tests.** In the order above: `TestDeclarationFollowsSurvivorsWhoseAddressesAnotherGroupHas`,
  `TestDeclarationRestoresTheCatalogIfAStorageNodeHasAnEndpoint`, `TestDeclarationSkipsAGatewayAtAnEndpoint`,
  `TestRepeatedCallForcesOnlyTheNodeThatWasChecked`, `TestEmptyCatalogNodeFindsAPeerWhoseAddressResolvedToAnotherNode` and
  `TestStopCheckFindsAMemberWhoseAddressResolvedToAnotherNode`. Cases 1 and 2 now pass on real processes, also on nodes of release 0.1.0.
- **Cost.** One more call and one more connection for each replica in the two commands. A connection that carries only `DescribeProcess` or
  `FindCursor` is dialed again after 2 s. No format changes.

## Every method

The handshake excludes other clusters and gateways. A process that lacks a method answers "unavailable", and the caller goes on.
The verdicts "safe" come from reading the code.

| Method | What a wrong receiver of the same cluster does | Verdict |
| --- | --- | --- |
| `DeclareLost` | Ignores names outside its group, but answers for its own group | Fixed |
| `ForceReplica` | Forces its own group | Fixed |
| `DescribeProcess` from `declare-lost` | The check for a running node compares the name. That for the catalog's leader compared nothing | Fixed |
| `DescribeProcess` from the catalog's discovery and `CheckSafeToStop` | Answers; the caller compares the replica ID, which is unique in the cluster, but kept the connection | Fixed |
| `FindCursor` (gateways) | Does not know the random cursor; the caller kept the connection | Fixed, without a test of its own |
| `RaiseRevision` | Refuses another group. A restore needs cluster version 3, so no node ignores that field | Safe, except with the command of release 0.1.0, which names no group |
| `RestoreIdempotency` | Refuses another group, and keys that it does not serve | Safe |
| `PauseLog`, `MarkLog` | Refuse another group. The marker needs this process's pause for the pin, and the position in the log | Safe |
| `DescribePin`, `ReadPin`, `ReleasePin` | Refuse another group. All replicas with the pin's random ID have the same state | Safe |
| `ReleaseSpan`, `DeleteSpan` | Refuse unless the group is the route's source, before any answer that could abort the handoff | Safe |
| `ExportSpan` (records, fetches, results, transactions, size) | Refuses unless it has released exactly that span at that generation, which only the source does | Safe |
| `GetDigest` | Refuses another replica ID or round | Safe |
| `RejectDigest` | Ignores another replica ID or digest; the caller ignores the answer | Safe |
| `DirectGroup` (routes, members, settings, leadership transfer) | Refuses another group; the caller ignores the answer | Safe |
| Raft messages, recovery queries, snapshots | Closes the connection unless group and replica ID match; answers name their sender | Safe |
| Data requests, leader probes, transaction steps and their resolution | Another group answers `StatusWrongGroup`; a process without a storage replica refuses, or closes the connection | Safe |
| `ExchangeClock` | Only a catalog member that knows the time answers, and any such member will do | Safe |
| `LookupRoutes`, `ListGateways` | Any catalog member will do. A spare refuses, and a storage node refuses or refers to the catalog | Safe |
| `RegisterGateway` | Another catalog member records the gateway. If a host name was resolved to it, the intended one omits the gateway until that connection ends | Not changed: it would cost every gateway a handshake with every catalog node each 2 s |
| `RegisterNode`, `ReportGroup` | Only the catalog's leader answers, and the request names its sender | Safe |
| `GetStatus`, `ExplainKey`, `ListHandoffs`, `ListRoutes`, `ListVersions`, `ListDecisions`, `ListLoadSamples`, `GetChangeProgress`, `CheckSafeToStop`, `PlacePieces`, `ChangeManually`, `UpdateSettings`, `AddGroups`, `DrainGroup`, `DrainHost`, `ReplaceNode`, `RemoveNode`, `TransferLeadership`, `AcceptClock` | Only the catalog's leader answers | Safe |
| `BootstrapCatalog` | Refuses unless the request has its name and its random incarnation | Safe |

A command that has not reached any cluster yet stays with the first one that answers at its endpoints. Without TLS, that may be another
cluster that has taken over an endpoint.
