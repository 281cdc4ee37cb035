# The compactor samples only the middle of each block, and can miss all expired records

- **Found by** a model tester of the engine, on real processes.
- **Trigger.** Entities of about one block have a permanent value between expiring ones.
- **Symptom.** After the expiry, all replicas kept 274 MiB for 12 MiB of live data, and reported no garbage.
- **Cause.** `samplePairs` takes the pair at a block's middle byte, and charges the whole block to it. In a regular layout that is always the same
  field.
- **Status.** Open. A possible fix: choose the offset within each block pseudorandomly.
- **Test.** `TestSpaceOfExpiredRecordsAroundPermanentOnesReturns`, marked as expected to fail.
