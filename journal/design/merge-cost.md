# Merges with an own table writer, past the page cache

## Problem

Sustained overwrites of 2.5 GB with 500 MiB ran at 95,000 a second (three nodes, busy machine). Merges and checkpoints had 61% of the leader's core: 1.1 µs for each of the 4.3 records that a write stores.
The page cache had 23% of the core, Pebble's writer 12%, and the merging heap 6%. Copying, two checksums, a hash and the filter need about 0.2 µs.

## Options

| Option | Effect | Decision |
| --- | --- | --- |
| Tolerate more garbage | Fewer rewrites | Rejected: the space was already 1.51 times the live data, of 1.6 |
| Values in a separate log | Merges copy only keys | Rejected on paper: a get needs two reads, the values of 128 bytes are only three times their keys, and the previous release could not open the files |
| Write Pebble's format with an own writer | No comparer calls, property collectors or copies of a block | Chosen. `TestTablesMatchMapAndPebble` opens the result with Pebble |
| Direct reads and writes for a merge of cold tables | No page is allocated, charged, copied and reclaimed, and the merge evicts nothing | Chosen. A merge of cached tables stays in the page cache, so that data which fits stays there |
| Eight bytes of each key in the merging heap | Most comparisons touch no key | Chosen |
| A compact copy of the block index in each table | A start copies a third of the bytes, and decodes nothing | Chosen |

## Results

The changes were measured together, so none has a gain by itself. Single runs on a busy machine; the first two rows ran side by side.

| | Before | After |
| --- | --- | --- |
| One store, 1,500 MiB with a budget of 85: overwrites/s, CPU for each | 199,000; 3.69 µs | 260,000; 2.84 µs |
| Its load in key order, for each record | 1.16 µs | 0.74 µs |
| A merge, for each record | about 0.9 µs | about 0.38 µs |
| Three nodes, 2,500 MiB with 500: overwrites/s | 95,000 to 98,000 over 240 s | 131,000 to 180,000 in phases of 15 s |
| Uniform gets/s after them | 30,000 | 50,000 |

After a burst of overwrites, rewrites of garbage that the throttle tolerates took 10% of the core from the gets. The compactor's share now discounts three quarters of that garbage.
A probe of the page cache by a buffered read cost as much as ten direct reads, and 4.6% of the core; it now asks `cachestat` first.

## Idempotency records

A counter with a new idempotency key for each write [slowed down](../bugs/idempotency/idempotent-counter-slows-down.md) as false positives of about 30 filters reached the disk. One store, offered 200,000 writes/s, busy machine:

| Filters | Budget; limit, MiB | Rate | CPU and bytes read for each write |
| --- | --- | --- | --- |
| 8 columns | 256; 600 | 87,000/s at 300 s; 45,000 to 56,000 in minute 12 | 15 to 19 µs; 1,300 |
| 12 columns | 768; 1,500 | 200,000/s for 300 s; 172,000 to 177,000 in minute 7 | 5.2 µs; 77 |

The memory differs too, so the rows do not isolate the filters. The probes still take 28% of the core, and checkpoints 24%.
