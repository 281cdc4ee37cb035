# The scrub missed damaged filters, indexes and cached blocks

- **Found by** a model that tested the store.
- **Symptom.** Four passes reported nothing about a flipped bit in a filter block. The first get after a failover then discarded the store.
  Damage to a small table's only block was missed once too.
- **Cause.** The scrub only read records. That needs no filter, takes a loaded table's index from memory, and after a failed
  checksum asks Pebble, which may have the block in its cache.
- **Fix.** Each round also reads its span's blocks from the files, in every table, and all other blocks of the tables that start in it.
- **Rejected.** Reporting the errors of the lookup index's loads. That misses damage that occurs while a table is loaded.
- **Test.** `TestScrubFindsDamageInEveryBlockOfATableThatIsInMemory`.
- **Cost.** A round reads its blocks a second time, from the page cache, and the index of each table that is not loaded.
