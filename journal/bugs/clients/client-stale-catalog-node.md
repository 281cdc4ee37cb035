# Clients kept asking a stale catalog node

A model that tested the Go client found it. With one catalog follower cut off, up to half of the clients never found the
keys of a drained group.

**Cause.** An engine changed its catalog node only after an error, and a stale answer is none.

**Fix.** Each refresh also goes to another catalog node in turn, and the engine changes to one with a higher version.
Two options were rejected without a trial. A follower that refuses without a leader would end lookups during the
catalog's outage. Plain rotation would make lookups wait for a silent node.

**Tests.** `TestEngineLeavesAStaleCatalogNode`.

**Cost.** Refreshes, including the one every 10 s, cost two requests, and an engine connects to every catalog node.
