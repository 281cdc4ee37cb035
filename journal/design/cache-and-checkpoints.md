# The store's cache and checkpoints

## Problem

A node has about 2.5 µs of one core for a put, all layers included. A Pebble batch alone costs more.
Writes to a hot set must therefore stay in memory, while scans, exports, snapshots and restarts still
see one consistent state, and the write-back must never stop the log.

All figures are measured with `internal/storage/store/benchmark_test.go`: one pinned core of a shared AMD EPYC
virtual machine, 19-byte keys, 128-byte values, entries of 256 operations. They include about 50 ns for
encoding each operation. "Idle" is a load average below 4 with `-cpu 1`; "busy" is a load average of 23
to 53 with `-cpu 2`. Memory latency dominates, so a busy machine nearly doubles some figures. A figure
without a range is a single run.

    taskset -c 20 go test ./internal/storage/store -run '^$' -cpu 2 -bench 'HotPut' -benchtime 10000000x

## Options

| Per put, busy, background work included | 200,000 keys | 10 million keys |
| --- | --- | --- |
| One Pebble batch per entry (`BenchmarkWithoutCache`; no decoding or deduplication; starts empty) | 4,600 ns | 6,800 ns |
| Write-back cache, checkpoints ingested as sstables (chosen) | 650 to 710 ns | 4,200 ns |

Two options were rejected without being built:

- **Writing back through the memtable.** A crash then leaves a prefix of the write-back, which is the
  state at no log index. Conditional writes cannot be replayed onto that, so all of it would have to be
  one batch: a second copy of the cache, and a skip-list insertion per key.
- **One table with per-record eviction.** It needs a free list, compaction of the arena, and a copy of
  each record that is overwritten during a checkpoint.

## Design

- The cache is up to four **segments**. Each is an open-addressing table over a pointer-free arena.
  A checkpoint freezes the newest in constant time and writes it without a lock. Eviction drops a whole
  segment, and a read copies a record from an older segment into the newest.
- A quarter of the budget is Pebble's block cache. A segment is frozen at 40% of the rest. If the next
  one fills before the write-back ends, `IsOverloaded` tells the leader to shed. A quarter above that,
  `Apply` returns `ErrBusy`, which is what bounds a follower.
- **Pebble is written only by ingestion**, with the metadata in the same step. Its memtable stays empty.
  So nothing readable is volatile, no ingestion overtakes a batch, a snapshot is a plain iterator, and
  installing one is a single `IngestAndExcise`.
- Key order is a list of sorted runs of up to 16,384 nodes. An overwrite does not touch it, and the
  first export after a Release sorts one run at most.
- Readers share a lock per 512 gets and fix a version of the database under it. They read the disk
  after releasing it. They cache what they read only if no segment was evicted in between.
- A span deletion is a range in the segment, and one range tombstone in the next checkpoint.
- **Expiry** has an index by due time, written by the checkpoint. A time is rounded up by at most a
  quarter of the remaining lifetime (or 4 s), so renewing a key's expiry does not grow the index. The
  first draft listed the keys per checkpoint; a hot set with one-day lifetimes would have grown that by
  about 40 GB a day (extrapolated). Removal skips spans that are moving: there an expired blind put
  must hide the import, and the source's clock may be ahead of the target's.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Decode 32 operations ahead and prefetch slots and nodes (idle): get | 491 ns | 192 ns |
| The same: put, with at most one checkpoint in the run | 662 ns | 406 ns |
| Sort by 6-byte abbreviations, and prefetch in the iterator (busy): put over 10 million keys, short run | 3,764 ns | 2,624 ns |
| Reuse the export buffer (idle): export of 30 MB | 732 ms | 216 ms |
| Huge pages for arena and slots, after prefetching (busy, alternating): put | 698 to 804 ns | 676 to 748 ns; dropped |
| The same: get | 362 to 424 ns | 382 to 425 ns |
| Sort an entry's misses and read them before taking the lock, with 4 KiB blocks for 8 (idle): put-if-absent | 8.6 µs | 9.0 µs |

The "before" figures of the first, second and fourth row were taken while nine other benchmarks ran, so
they overstate the gain. In the profile, the two waits for memory fell from 57% of a get to about 33%.

Wrong guesses:

- Hashing and copying were expected to dominate a hot operation. It was two dependent cache misses.
- Sorting misses was expected to halve a cold conditional write. Reopening tables did fall from 5.1 s
  to 2.1 s in the profile, but the extra pass and the fills took it back. It stays because the disk reads
  no longer block readers.
- Yielding every 1,024 keys starved the checkpoint with `GOMAXPROCS=1` and a saturated log: none
  finished in four seconds. A node runs at least two threads, and the yields became
  pauses ([background-work.md](background-work.md)).
- Pebble reports neither a truncated sstable nor a lost format marker as corruption. A test that damages
  each kind of file found both.

## Other figures (busy)

The cold reads and scans predate [cold-reads.md](cold-reads.md).

| Operation | Cost |
| --- | --- |
| Get, hot set | 320 to 390 ns |
| Bounded increment of one key | 320 to 330 ns, with no single large item: a third is decoding |
| Get, 10 million keys | 21 µs (13 to 15 µs idle) |
| Put-if-absent, new keys | 12 µs (9 µs idle) |
| Scan of 10 and of 1,000 hot keys | 80 µs, 830 µs |
| Handoff of 30 MB in 64 KiB chunks: first chunk, export, import, deletion | 2 to 4 ms, 220 to 320 ms, 170 to 300 ms, 17 ms |
| Removing an expired record, compaction included | 7.7 µs in the background |
| Snapshot, read and staged on the same core | 145 MB/s |

Half of an export is reading disk blocks whose records the cache has replaced.

## Limits

- A size estimate counts a key once per level that has it, so it is high for a span that is rewritten often.
- Pebble ends the process if it cannot write its manifest. The store reserves that file's space when it
  is created, which leaves only the creation of the next one exposed to a full disk.

## Do the tests notice a missing guard?

Each guard was removed in turn. `TestStoreMatchesMap` is the model test.

| Removed | Failing tests include |
| --- | --- |
| Ownership check at apply; at read | `TestReleasedSpanIsNotServed`, the model |
| Transfer of sessions | `TestRetryAcrossMovesAppliesOnce`, the model |
| Transfer of the revision counter | the model |
| Transfer of log time | `TestLogTimeMovesWithTheSpan` |
| Import skips existing keys | `TestImportSkipsBlindPutsEvenAfterTheyExpire`, the model |
| Import skips covered intervals | the model |
| No removal of expired records in a moving span | `TestSourceClockDoesNotExpireReleasedRecords` |
| Sync and close of an sstable | `TestCheckpointIsAtomic`, the model |
| No fill after an eviction | `TestReadsBesideApplyAndWriteBack` |
| A snapshot cancels the frozen checkpoint | `TestSnapshotInstallationIsAtomic`, the model |
| A deleted span hides the frozen segment; the disk | the model |
