# A retained feed whose keys are deleted soon gains a table at every checkpoint

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A feed has a retention, and its group's keys are deleted soon, as in an outbox.
- **Symptom.** 120 checkpoints of four feeds left 482 tables for 3.8 MiB of events. No operation failed.
- **Cause.** `addSample` counts small tables as garbage only outside level 0. Tables of events leave that level only with a tier of records, and none
  is ever due.
- **Fix.** Only tables of records are left to tiers; those of events count in any level.
- **The same kind.** Without the disk space for tiers, no table of records left level 0 either, and the plan for a nearly low disk ignored the number of files:
  200 small checkpoints left 209 tables (simulated, after the first of these two changes). Tables now leave level 0 in that state too, and that plan merges a region of 32 files.
- **Result.** 11 tables after the same 120 checkpoints (measured).
- **Cost.** Small tables of events are merged sooner than with a tier at every eighth checkpoint. With 32 feeds of 30 KB a checkpoint, merges write 36 instead of 24 MB for each,
  and with one feed of 300 KB, 2.0 instead of 1.2 MB (simulated). Tables of over 4 MiB are not merged.
- **Tests.** `TestTablesOfAFeedWhoseKeysAreDeletedAreMerged` and `TestSmallTablesAreMergedWithoutTheSpaceForTiers`.
