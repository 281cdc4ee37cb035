# `node force-recover` forced another group than the named one

- **Found by** a model that tested the operator's tools.
- **Symptom.** A lagging node of group 2 had restarted at the address of a lost node of group 1. `force-recover 1` forced group 2 from it,
  which lost that group's acknowledged writes.
- **Cause.** The command called the addresses in the catalog, and never compared the replica that answered with its argument.
- **Fix.** It requires the group and the cluster in the process's description, before the dry run and again before the change. That also works
  with nodes of release 0.1.0. The call by which a restore raises a group's revisions had the same mistake, and now names its group.
- **Tests.** `TestForceRecoverSkipsOtherReplicasAtReusedAddresses`, `TestRestoreBoundsOfAnotherGroupAreRefused`.
- **Cost.** None.
