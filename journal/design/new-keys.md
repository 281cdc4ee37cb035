# Writes of new keys

## Problem

Holds of new UUID keys reached 0.18 of the rate of puts (28% compaction, 26% lookups of absent keys, 20% write-back), and one counter with idempotency keys fell to 0.2 within a
minute. The aims are 0.35 and 0.4. Outside the store a write costs about 1.2 µs, so the store may take about 3 µs, steadily.

Both write a random key that must first be proved absent. The cost is misses of the CPU's cache, one for each table's filter, and the rewriting of records.

## Changes

| Change | Evidence, from a shared machine, one run or profile each |
| --- | --- |
| No expiry index and no deletion for an expired key ([reclamation.md](reclamation.md)) | In both columns below; not measured by itself |
| Split block filters with 14 bits a key in checkpoints and 10 elsewhere; one search for all tables of a key; no preload for absent keys; level 0 of 20 sublevels instead of 8 | 0.15 to 0.035 block reads a hold, and 7.0 to 5.5 µs, side by side. The four were not separated |
| The hash of an idempotency record leaves out its bucket | One probe of the cache answers for all buckets, and one filter does for a key with few records |
| A summary: one filter for about ten checkpoints | 0.032 to 0.007 block reads a hold; lookups fell from 34% to 16% of the time once its words were prefetched |
| Finished idempotency buckets are merged once | Level 0 stops growing in them, so Pebble left about 20 tables in each: 0.096 against 0.068 block reads a write in the third minute |
| A checkpoint writes no deletion for a key that no table has | Not measured by itself |
| Results are delivered after the store is unlocked | Not measured by itself; it takes sockets out of the lock |

CPU time of the store for each write, measured on an idle machine, one core, alternating, three runs each:

| `go test ./internal/storage/store -run '^$' -bench` | Log time | 060e13c | 331b8f7 |
| --- | --- | --- | --- |
| `HoldsOfNewKeys/ttl=30s -benchtime 13000000x` | 74 s | 4.0 to 5.0 µs | 2.0 to 2.1 µs |
| `HoldsOfNewKeys/ttl=10m -benchtime 10000000x` | 57 s | 3.3 to 4.7 µs | 1.6 µs |
| `'IdempotentWrites/keys=1$' -benchtime 16000000x` | 80 s | 3.5 to 3.9 µs | 1.8 µs |
| `HotPut -benchtime 30000000x` | | 0.37 to 0.48 µs | 0.40 to 0.42 µs |

**These runs flatter the second column**: its deeper level 0 has postponed most compaction beyond their end.

## What remained

[filters.md](filters.md) and [sustained-load.md](../measurements/sustained-load.md) continue from here.

- **Holds that outlive the run.** With a TTL of ten minutes, Pebble had compacted 4.5 GB when the store held 3.7 GB, and a hold cost 7 µs in the second minute (shared machine, on which the first half minute cost 2.3 µs).
  Pebble has no tiered compaction.
- **Memory for idempotency records.** A new key must be proved absent among all retained ones. Filters and indexes take 1.7 bytes a record, beside 50 MB for the open bucket and the summaries. The default budget thus
  covers about 75 million, or 110,000 writes/s at the default retention (derived). A run on the shared machine filled the index at 78 million records: a write cost 9 µs
  before that, 13 µs at 84 million and 20 µs at 90 million, and it was stopped there, before any bucket had expired. 0.4 of the puts' rate needs about 1 GiB, which was not run.
  A ribbon filter of 6 bits would cover 125 million, but its false positives would cost 1 µs a write. It was not built.

## What did not work

- **Huge pages** for the whole heap: 3.9 against 4.2 µs a hold, and no gain for puts (side by side, one run). They were dropped again.
- **A deeper level 0 alone.** It saves compaction, but a lookup then probed 20 to 35 filters, and took a third of the time. The summaries are its price.
- Loads on the shared machine took about twice as long as on the idle one, which made every design look twice too slow.
