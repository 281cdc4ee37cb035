# The compactor samples only the middle of each block, and can miss all expired records

- **Found by** a model tester of the engine, on real processes.
- **Trigger.** Entities of about one block have a permanent value between expiring ones.
- **Symptom.** After the expiry, all replicas kept 274 MiB for 12 MiB of live data, and reported no garbage.
- **Cause.** `samplePairs` takes the pair at a block's middle byte, and charges the whole block to it. In a regular layout that is always the same
  field.
- **The same kind.** If a small record in the middle was overwritten, all of the table counted as garbage and was rewritten. The blocks were also at fixed distances, which a longer period can match.
- **Fix.** Each sample takes a pseudorandom byte of its part of the table, and of its block. The file's number is the seed.
- **Not chosen.** A table property with the bytes that expire by a few times. It would be exact for expiry, but see no overwrite or delete, and existing tables lack it.
- **Result.** The tables take 12 MiB 10 s after the expiry (measured).
- **Tests.** `TestSpaceOfExpiredRecordsAroundPermanentOnesReturns`, `TestOverwritesOfSmallRecordsBetweenLargeOnesRewriteNothing` and `TestAnyLayoutOfKeysHasFewTablesAndLittleGarbage`.
