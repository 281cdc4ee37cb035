# Alternating permanent and expiring prefixes get a table for every four keys

- **Found by** a model tester of the engine, on real processes.
- **Trigger.** New keys alternate between permanent and expiring prefixes, with four or more of each, as `user:N:profile:*` and `user:N:session:*` do.
- **Symptom.** A run of 130 s failed 54% of 3.1 million writes, and left 101,000 tables of 460 MiB for 175 MiB of data.
- **Cause.** `startsOtherLifetime` ends a table at each change of lifetime once it has four pairs, whatever its size. Merges use the same writer.
- **Fix.** A writer ends at most 8 tables of a checkpoint for that reason, and 2 of a merge. Two isolate one prefix, and leave too few files to make the next merge due.
- **Rejected.** A minimum size. Runs of four values of 100 KB pass any small one, and a large one keeps the holds of a small checkpoint from being dropped as whole tables.
  With half of a table as the minimum, a rewrite's output has enough files to select its region again (calculated).
- **The same kind.** A table that is 16 times smaller than its predecessor starts a region, so tables of alternating sizes formed regions of two files, which never merged.
  The limited cuts produce just that pattern. Adjacent regions are now joined if they fit in one merge and have 32 files. Dropping the rule instead would rewrite up to 4 MiB
  for each small table of each feed (calculated).
- **Result.** The run above has no failure in 1.44 million writes, and 97 tables (measured). 200 seeded layouts ended with at most 37 tables for up to 70 MB,
  and merges wrote up to 6.5 times the ingested bytes (simulated).
  A store that already has 60,000 such tables merges them into 5 at its next tier, in 11 s (in memory).
- **Cost.** Behind the eighth change of lifetime in a part of a checkpoint, expiring records leave by rewrites instead of as whole tables.
- **Tests.** `TestAlternatingPermanentAndExpiringPrefixesShareTables`, `TestTablesOfAlternatingSizesAreMerged`, and `TestAnyLayoutOfKeysHasFewTablesAndLittleGarbage`,
  which draws prefixes, lifetimes, value sizes, deletes, overwrites and checkpoint sizes.
