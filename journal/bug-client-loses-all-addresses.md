# A client loses a cluster whose addresses all change at once

- **Found by** a model that tested [the engine](engine.md).
- **Symptom.** If every catalog node and storage node that a client knows is gone within 10 s, and its endpoints' names
  do not follow, all of its calls fail.
- **Cause.** The client has no address left to ask, and no server knows its clients' addresses.
- **Fix.** Open. No fix exists without a further source of addresses, which is what the endpoints' names are.
- **Test.** `TestEngineFindsAClusterWhoseAddressesAllChange`, which is expected to fail.
- **Cost.** None.
