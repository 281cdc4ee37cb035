# Overwritten values were never reclaimed, and filled a disk for good

- **Found by** a model that tested backups, in the control run of another test.
- **Symptom.** Three passes over 286 MiB in key order filled a 1,000 MiB disk. Writes stayed refused, also after a restart.
  A store whose values had shrunk to 10 bytes kept its old size too.
- **Cause.** The reclaimer counted only deletions and expired records. Old versions went only in a compaction, which needs
  20 overlapping tables, and a pass in key order adds one.
- **Fix.** The survey looks up each sample in the newer tables that overlap it, once for each pair of tables. An overwritten
  sample is garbage like an expired one. The reclaimer stops pausing once the garbage exceeds the space that is left for writes.
- **Rejected.** Asking only the filters: with 100 overlapping tables of new keys, a third of the live samples would match one.
  Counting overwritten versions toward the shedding of writes: the depth of level 0 bounds them already.
- **Tests.** `TestSpaceOfOverwrittenValuesReturnsOnAnIdleGroup`, `TestOverlappingTablesOfDistinctKeysAreNoGarbage`.
- **Cost.** Up to 16 more block reads for each table. Under a load of overwrites the reclaimer merges earlier than Pebble
  did, so it writes more. Up to 8 MiB of overwritten versions stay while the disk is not low.
