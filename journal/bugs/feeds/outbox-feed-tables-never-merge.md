# A retained feed whose keys are deleted soon gains a table at every checkpoint

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A feed has a retention, and its group's keys are deleted soon, as in an outbox.
- **Symptom.** 120 checkpoints of four feeds left 482 tables for 3.8 MiB of events. No operation failed.
- **Cause.** `addSample` counts small tables as garbage only outside level 0. Tables of events leave that level only with a tier of records, and none
  is ever due.
- **Status.** Open. A possible fix: ingest those tables at the bottom level, or count them in level 0 too.
- **Test.** `TestTablesOfAFeedWhoseKeysAreDeletedAreMerged`, marked as expected to fail.
