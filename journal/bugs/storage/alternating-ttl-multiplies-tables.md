# Alternating permanent and expiring prefixes get a table for every four keys

- **Found by** a model tester of the engine, on real processes.
- **Trigger.** New keys alternate between permanent and expiring prefixes, with four or more of each, as `user:N:profile:*` and `user:N:session:*` do.
- **Symptom.** A run of 130 s failed 54% of 3.1 million writes, and left 101,000 tables of 460 MiB for 175 MiB of data.
- **Cause.** `startsOtherLifetime` ends a table at each change of lifetime once it has four pairs, whatever its size. Merges use the same writer.
- **Status.** Open. A possible fix: require a minimum size in bytes, or bound the tables that one writer ends for this reason.
- **Test.** `TestAlternatingPermanentAndExpiringPrefixesShareTables`, marked as expected to fail.
