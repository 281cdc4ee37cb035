# The Raft log's format

## Problem

Every acknowledgement waits for one log sync. The log must also tell an interrupted write, which is
normal, from damage to synced data, which means that the replica has lost its disk.

## Sync cost

`pwrite` and `fdatasync` on ext4, two runs each, measured on a heavily shared machine:

| Batch | Allocated with `fallocate` | Overwriting existing blocks |
| --- | --- | --- |
| 200 B | 1.50, 1.74 ms | 1.15, 1.29 ms |
| 40 kB | 3.52, 3.05 ms | 2.05, 1.64 ms |
| 400 kB | 3.15, 4.16 ms | 2.84, 2.46 ms |

I had assumed that `fallocate` was enough. It is not: the file size and the extent state still change,
and each change costs a journal commit. So truncated segments are recycled. Recycling starts only after
the first checkpoint, which a quiet group may not reach for days, so a small batch that extends a file is
followed by up to 512 KiB of zeros in the same write. Large batches are not padded, as that would double
the bytes written.

## Torn tail or damage

| Option | Drawback |
| --- | --- |
| Stop at the first invalid record | silently drops synced entries after a flipped bit |
| Store the synced offset in a header | a second block per sync |
| Search for a later batch (chosen) | reads the last segment to its end at start |

A batch is written only after the previous one was synced, so a valid later batch proves damage. Each use
of a file has a random salt that starts every batch, so neither old contents nor user data can pass for
one. Each segment header records where the previous segment ended. Damage to the very last batch still
looks like a torn write; the suspect rule (`recovery.md`) covers that as a rollback.

Term, vote, commit index and truncation point travel in every batch, which is atomic. With separate
records, a crash could keep a new commit index and lose the entries that replaced a conflicting suffix.

## Throughput

`go test ./internal/consensus/replication -run '^$' -bench Commit`, three replicas in one process on three shared
cores, 170-byte operations in 1 MB entries, before padding (measured, one run): 1,490,000 operations/s at
1.06 µs of CPU time per operation for all three replicas together, 58% of it in system calls over
the whole benchmark.
