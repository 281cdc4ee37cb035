# Clients found no gateway after the catalog was replaced

A model that tested the Go client found it. 160 direct clients that had been idle during the replacement never used a
new gateway.

**Cause.** The list of gateways was requested at addresses that only a successful request updated.

**Fix.** Each request also uses the addresses that the engine has followed.

**Tests.** `TestDirectClientFindsAGatewayAfterTheCatalogWasReplaced`.

**Cost.** None.
