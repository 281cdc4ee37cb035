# A recovery adopts a member that has erased its replica

- **Found by** `TestRandomForcedRecoveriesOfMembers`, in seed 910045, one of 150 unused ones (simulated).
- **Symptom.** The catalog is forced just after it has removed a drained group, and one node of that group has erased its replica. The recovery takes the group back with that replica ID.
  The node refuses every ID up to the one that it has erased, so the group keeps two voters. No data is lost. `node replace` of that node repairs it.
- **Cause.** A registration does not name the node's retired ID, so the catalog takes the node for an emptied one that will rejoin.
- **Fix.** It now does, and the catalog renews a member whose ID is not above it. The group swaps the old ID like that of any silent member. A check in the recovery's plan would miss a node that registers later.
- **Test.** `TestErasedMemberRejoinsAGroupWhoseRemovalTheCatalogHasLost`.
