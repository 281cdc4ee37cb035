# Without the catalog, a short pause of a gateway failed calls

A model that tested the Go client found it. A put that began during a pause of 400 ms waited for all of its 15 s.

**Cause.** The client passed its calls to its own engine for good, although that had no routes.

**Fix.** The client keeps looking for a gateway while its engine has calls. When one answers, it takes back those
without a route.

**Tests.** `TestCallsReturnToAPausedGatewayWhileTheCatalogIsDown`.

**Cost.** None.
