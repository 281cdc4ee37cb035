# Scans held a large value of every overlapping table, and exceeded a node's memory

- **Found by** a model tester of the engine.
- **Symptom.** With 560 expiring values of 1 MiB, 64 scans of one key each took a node with `--memory-mib 256` to 441 MiB.
- **Cause.** An iterator kept one block of each table, and a block holds a whole value. That was up to 24 MiB for each of 20 read workers.
- **Fix.** Both iterators keep 1 MiB of large blocks, or one block. The cursor whose key comes last gives its buffer to the one that reads, keeps only its key, and opens its table again there.
  It first copies the small pairs that precede the large value. Otherwise two tables with alternating small keys would read 1 MiB for each key.
- **Options.** A budget that scans wait for would block the workers that also serve gets. A separate block for a large value changes the format, and leaves the existing tables.
- **Cost.** A large value among overlapping tables may be read twice, mostly from the page cache. Merges and other bulk reads keep a block for each table, because few run at once and they bypass the page cache.
- **Tests.** `TestIteratorBoundsTheBuffersOfLargeBlocks` in `lookup` and in `lsm`.

Measured once each, on three cores of a busy machine. The node had about 187 MiB before the scans.

| Concurrent scans | Peak before | Peak after | Scans before | Scans after |
| --- | --- | --- | --- | --- |
| 64, for 25 s | 441 MiB | 206 MiB | 6,713 | 10,370 |
| 640, for 15 s | 445 MiB | 220 MiB | 925 | 26,268 |
