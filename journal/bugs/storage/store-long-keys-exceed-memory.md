# Long keys with a common prefix took four times the memory budget, and tripled the disk use

- **Found by** a model that tested the store.
- **Symptom.** 200 MB of keys of 4,008 bytes took 605 to 661 MB of disk, and a rebuilt node with a budget of 256 MiB reached 1 GiB.
- **Cause.** Blocks had 4 KiB, and a separator is at least as long as the common prefix. Each data block and each index block
  held one key, so both levels of the index were as large as the data. Writers and readers keep a table's index in memory.
- **Fix.** A table's blocks have room for 16 keys like its first, and it ends after 256 KiB of much longer keys. Pebble's
  compactions have one block size, so the reclaimer merges regions of long keys before one starts. It also rewrites tables with an
  oversized index, which repairs those of earlier builds.
- **Rejected.** Larger blocks for all tables: every cold read of a short key would pay for them.
- **Tests.** `TestIndexOfLongKeysWithACommonPrefixIsSmall`, `TestLongKeysAreMergedBeforeACompactionAndRepairedAfterOne`.
- **Cost.** A cold read of a key of over 256 bytes reads a larger block, 64 KiB for the longest. Merges of long keys write more than compactions.
