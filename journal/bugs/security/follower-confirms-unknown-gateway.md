# A gateway that a follower had confirmed served a removed user after the removal had returned

- **Found by** a model tester of the [confirmation of gateways](cut-off-server-keeps-users.md), on real processes.
- **Symptom.** A gateway reached only followers of the catalog, and then none. In one of eight trials, a user wrote through it for a second after `user remove` had returned.
- **Cause.** A follower's linearizable read confirmed the gateway for 2 s. The leader had no report of that gateway, so the command did not wait for it.
- **Fix.** Only a reply of the leader, which has then recorded the report, confirms a gateway.
- **Cost.** A gateway that reaches only followers, or only a catalog of an earlier release, always states its versions.
- **Test.** `TestOnlyTheCatalogLeaderConfirmsAGateway`.
