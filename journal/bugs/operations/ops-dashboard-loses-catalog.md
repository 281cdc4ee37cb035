# The dashboard lost the catalog after its nodes were replaced

- **Found by** a model that tested the operator's tools.
- **Symptom.** The first new node's dashboard waited for three removed addresses.
- **Cause.** Its client had only the endpoints of the process's start.
- **Fix.** It also asks its own node, which names the leader.
- **Test.** `TestDashboardFindsTheCatalogWithoutItsConfiguredEndpoints`.
- **Cost.** None.
