# consensus-empty-catalog-node-after-address-change

A model that tested the running programs found it. The catalog elected no leader after a power loss with one empty disk.

**Cause.** Peers listed the checkpoint's old address.

**Fix.** They list the stored address of the ID's holder.

**Test.** `TestEmptyCatalogNodeRejoinsAtAnAddressThatNoCheckpointHas`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
