# A large read that was not exactly one block would have discarded good stores

- **Found by** a model that read the code. It was never observed.
- **Cause.** The file wrapper took each read of 8 KiB or more for one block, and reported a failed checksum as damage. Every
  replica would have done so for the same read.
- **Reach.** Pebble 2.1.7 makes no such read of a local table: its reads of several blocks serve remote storage and external files only.
  A later version might.
- **Fix.** After a failed check, the wrapper verifies the whole file by its own index, and reports only damage that it finds there.
- **Test.** `TestLargeReadOfSeveralBlocksIsNoDamage`.
- **Cost.** One read of a damaged file before it is reported.
