# A client loses a cluster whose addresses all change at once

- **Found by** a model that tested [the engine](../../design/engine.md).
- **Symptom.** If every catalog node and storage node that a client knows is gone within 10 s, and its endpoints' names
  do not follow, all of its calls fail.
- **Cause.** The client has no address left to ask, and no server knows its clients' addresses.
- **No fix exists.** Take two histories in which all known nodes vanish at once, and the cluster continues at addresses A in one and B in the other.
  Only the old nodes and the names' servers could have told the client, and they send the same in both. So it dials the same addresses in both, and
  can find every such cluster only by scanning the network. A shorter refresh only shortens the 10 s. Servers cannot dial clients, which do not listen.
  Any remedy is a further source of addresses that outlives the nodes, which is what the endpoints' names are.
- **Test.** `TestEngineFindsAClusterWhoseAddressesAllChange` is expected to fail. The bug stays **open** in the README, and is no limit of the guarantees.
- **Cost.** None.
