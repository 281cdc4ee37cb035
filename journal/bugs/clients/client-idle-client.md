# An idle client of a gateway lost a replaced catalog

A model that tested the Go client found it. After the catalog's nodes were replaced and the gateway restarted, every
call failed.

**Cause.** The periodic refresh started at the first lookup, and a client of a gateway makes none.

**Fix.** It starts as soon as the engine is told the catalog's addresses.

**Tests.** `TestEngineWithoutOperationsFollowsTheCatalog`.

**Cost.** Clients of gateways also refresh every 10 s.
