# Deduplication of writes

## Problem

A client resends a write when it has no answer: after a leader change, or to another group after a
redirect. The write must apply once, and the retry should get the first result. The check runs for every
write, so it may cost tens of nanoseconds and no allocation. Sequences count per session across all
groups, so one group sees them with gaps, and after a redirect they arrive in bulk and out of order.

## Options

Only the last was built.

| Unanswered operations of a session as | Why not |
| --- | --- |
| A map from sequence to result | An allocation per result, and a deletion per key when the watermark rises. |
| A ring indexed by sequence | Its size follows the session's whole window, in every group: up to 2^19 slots for a few operations. |
| A sorted slice | Each late retry moves the entries after it, which is quadratic for a bulk of retries. |
| **Pages of 64 sequences: a bitmap, and the encoded results end to end** | Chosen. |

Measured with `BenchmarkRecord` (one run on a busy machine; a lookup and a record, with 100,000
unanswered operations): 37 ns in order, 275 ns in shuffled order, no allocation. A duplicate decodes up to
64 results to find its own. Merging two tables is a bitwise OR per page.

## Bounds

Memory is bounded in two steps, and neither lets a duplicate apply.

1. Above 4 MiB of results, whole pages lose their results, those with large values first. The bitmap
   stays, so a retry gets "outcome unknown". Dropping the oldest first would let a few 1 MiB results
   displace every small one.
2. Above 100,000 sessions or 262,144 pages, and always at five minutes of log time, the floor rises.
   Sessions are ordered by birth, so one number stands for everything forgotten.

The limits count encoded bytes, not memory, so every replica drops the same results. They are part of the
log format. A birth more than a minute ahead of log time is refused; otherwise one wrong client clock
could stay in the table, or raise the floor above everybody else.

Reads inside a chain are recorded like writes. Otherwise a retried "get, then put" would read its own put.

## Moves

A session is not divided by key, so a release record carries the group's whole table, and the target takes
the union with the higher floor and watermarks. Knowing of operations on other keys is harmless, because
a sequence names one operation. For the same reason a record made at any index after the fence is valid,
and the source need not store it.

## Idempotency keys

These outlive sessions and come from any client, so they are records: the first result, under the user
key and the idempotency key, expiring after ten minutes of log time. They share the cache, checkpoints
and expiry with other records, and move with their interval. One hot counter can have millions, so an
export can stop inside a key and continue at a cursor; the key is served only after the last part.
