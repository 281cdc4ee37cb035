# Scans among changing holds

## Problem

Scans of 60 seats failed at 15,000 to 20,000/s a group once holds were written between the seats, deleted and left to expire. The aim is 60,000/s, or 17 µs
a scan, of which sending 9 kB through TLS takes about half.

`BenchmarkScanAmongHolds` has the same mix. Of its time, 64% copied the cache's changes: a search in each sorted run, and then one miss of the CPU's cache for
each record, dead ones included. Another 18% read the tables. A scan visited 110 records for its 60.

## Options

| Option | Assessment |
| --- | --- |
| Remove dead records sooner | Kept for tables ([reclamation.md](reclamation.md)). It cannot reach the aim: untouched keys already cost 43 µs ([cold-reads.md](cold-reads.md)) |
| An ordered write-back cache | Not built: every put would pay for the order |
| Cache results, and drop them at a write | Not built: at 30,000 writes/s few would survive |
| **Encoded pages of the current records, updated by writes** | Chosen |

A page is at most 8 KiB in the form that a scan returns, so a scan is one search and a few copies. A scan that meets a gap reads 64 KiB for it, without the lock, and then adds the
writes that were applied meanwhile.

| Commit | CPU time for a scan and its share of the writes |
| --- | --- |
| 060e13c | 46.7, 47.7 and 51.6 µs |
| 331b8f7 | 4.6, 5.2 and 5.6 µs |

These are measured on an idle machine, alternating: `go test ./internal/storage/store -run '^$' -bench ScanAmongHolds -benchtime 900000x` on one core.

On real processes, with the machine's load average above 100, a leader served about 35,000 of 40,000 scans/s: 43% of its core was the store's reads, and 33% sending.

## Limits

- A write to a cached span moves half a page. A credit for each page would refill it again and again under many puts and few scans (derived: a third of the core). So one rule covers the
  whole cache: it is used while there are 400 scans/s, and one scan for each 16 writes.
- It takes up to a quarter of the store's memory. A full cache takes no span until pages have been idle for 5 s, so scans of more data keep their hits and cost no refills.

## A second pass

The store was then 32% of a saturated leader, and sending 36%. Four changes, not measured apart:

- A scan's records are copied once within the store instead of three times, and results leave in parts of 64 KiB instead of 256.
- A page's slots hold four bytes of each key, so its search reads no record. The search of the pages loads the keys of four steps together.
- A write removes its page's expired holds at once. Each had divided a scan's copy in two.
- The slots of a scan's next pages are loaded together.

Side by side on a busy shared machine, one run each: offered 60,000 scans/s, 2bab3cf served 31,000 and 4d9461f 38,000. Offered 50,000, 2bab3cf failed 31% and 3f82b39 4%.
On an otherwise idle machine, with only the first, second and fourth change (but parts of 256 KiB), none of 60,000/s failed for 25 s, but the queue grew from the ninth second on, and 4 seconds were clean.

**The aim is missed.** Scans in the store are now 23% of the leader, mostly waits for memory. Encrypting and sending their 9.5 kB are 41%, on loopback with the receiver's wake-ups.
A shorter encoding of a page, with the keys' common prefix left out, would save about a seventh of every copy; it was not built.
