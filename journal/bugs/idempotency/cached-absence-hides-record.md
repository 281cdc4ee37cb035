# A cached absence hid an idempotency record from the target of a move

**Found by** a model tester of the engine, on real processes.

**Symptom.** With data that was not in the page cache, 600 of 3,000 repeats applied twice during a move. No fault was needed.

**Cause.** The source's fetch took any cached absence of a request key for a deleted span, and skipped the disk. A preload caches that
absence too, and promotes it at each repeat, while the record stays in an older layer. After that layer's eviction the fetch found no record.

**Fix.** The fetch skips the disk only if a cached layer has the deletion of a span with that key. The other readers of the cache take an
absence for the state of that one key, which it is. An import of tables, the one change below the cache, discards the reads in progress.

**Cost.** Such a fetch tests the filters of the tables, as one without a cached absence does.

**During an upgrade.** The wrong answer is that of one replica of the source. With a new target and one new replica in the source, 600 of 3,000 repeats still applied twice.
With a wholly new source at cluster version 4 none did, nor with a source of 0.2.0. The new build cannot prevent it while the target's leader may be of 0.3.0 too, and a new target
cannot tell that answer from the one for a new write. So [the upgrade](../../../docs/operate/upgrade.md#rolling-upgrade) pauses the scheduler until the last replica has restarted.

**Tests.** `TestFetchFindsAnEvictedIdempotencyRecordBehindACachedAbsence`. `TestIdempotencyRecordsMatchModel` now preloads and evicts in
26 of its 40 seeds; without the fix 14 of them fail.
