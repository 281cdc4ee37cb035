# Filters that fit the memory

## Problem

A new idempotency key must be proved absent among all retained ones. One counter at 220,000 writes/s retains 152 million records, and the index of the
default budget had 160 MiB: about 1 byte a record for everything. It took 1.7 bytes, so it was full at 78 million. It then left tables to Pebble, and the
cost of a write doubled within six million more ([new-keys.md](new-keys.md)).

## Options

| Option | Assessment |
| --- | --- |
| A larger default budget | Not done: it moves the cliff, and every node would pay for one kind of load |
| Bloom filters of 6.5 bits | Not built: about 4.7% false positives in each of 11 buckets, or half a block read a write (derived) |
| Five buckets instead of ten | Not built: half the probes, but the open bucket, which costs three times as much a record, doubles |
| Leave a finished bucket unmerged, with one filter and a sorted file of hashes beside it | Not built. It would save the merge and most of the page cache, about a quarter of the CPU time (derived from a profile). But it is a second kind of file, which restarts, moves and backups must keep right. It is the next step |
| **Ribbon filters whose columns can be dropped** | Chosen |

## Design

- A homogeneous ribbon filter (Dillinger and Walzer, 2021) takes 1.09 bits a key for each halving of its false positives, and its construction cannot fail. A table stores 8 columns. The test
  measures 0.4, 0.7, 1.6, 3.0 and 6.2% false positives with 8 down to 4 of them. Building one costs 88 ns a key (one run, shared machine).
- Any subset of the columns is a filter. Near its budget, the index drops a column from the files with the fewest recent false positives for each byte, and
  reads the filter again for a file that has many. That one measured rule covers idle tables, tables behind a summary and small tables of level 0.
- The block index takes 12 bytes a block instead of 24, and tables of idempotency records have blocks of 8 KiB instead of 4.
- The index may take 11/16 of the store's memory instead of 10/16. A loaded file is charged 4 KiB instead of 16.
- The filters are probed for 32 operations at a time. A dependent load from memory took 380 to 560 ns on this virtual machine, one of 8 independent ones 56 to 82 ns, and one of 32 took 18 to 33 ns.
  The answers stay in the reader of one version, by key, so a caller cannot use a stale one.

## Results

`go test ./internal/storage/store -run '^$' -bench 'IdempotentWrites/keys=1$' -cpu 2 -benchtime 165000000x` on one core, with files in memory, on a busy shared machine, one run of
an early form of commit e8fb6ef: 14 minutes of log time at 200,000 writes/s, so about 139 million retained records. The index peaked at 168 of its 176 MiB. A write took 5.9 µs of CPU time and 0.053 block reads on average.
The earlier run was stopped at 90 million, at 20 µs a write. The changes were not measured apart.

[sustained-load.md](../measurements/sustained-load.md#on-real-processes) has the run on real processes.

## What remains

The memory now suffices, but the core does not. In the thirteenth minute of a run whose cores other work shared, 29% of the leader's time went to 13 filter probes a write, 12% to checkpoints, 8% to false positives and 7% to merges.
A false positive reads a block, so the 9 GB of records should be in the page cache, or on a disk that serves tens of thousands of reads a second (derived).
