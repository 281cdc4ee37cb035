# operator-forced-catalog-lost-drain

A model that tested the operator's tools found it. After `force-recover catalog` had lost a `group drain`, the drained keys were intact on another group, but unreachable, and
the backup that the documents prescribe could not succeed.

**Cause.** The catalog listed the erased group as an owner again, and a backup required a leader of every such group before its barrier.

**Fix.** After a group has had no leader, the next attempts go on without it, and the pinned ownership decides whether the others have every key. After two attempts that
lack an owner, the group is required again, so a group that is merely down causes few barriers, and the final error names it.

**Test.** `TestBackupSucceedsAfterAForcedCatalogHasLostADrain`, which fails without the fix. The original reproduction passes.

**Cost.** A backup that meets a group without a leader pauses and pins the others up to twice in vain. The keys stay unreachable until the restore into a new cluster.
