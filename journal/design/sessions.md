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

## Memory

Pages first kept their buffers when they were reused. A short-lived session then inherited 4 KiB from a busy one for a
result of 20 bytes, and only the length was counted: 96,000 such sessions held 187 MiB. Buffers now come in powers of two and
grow with their contents, so one is at most twice its results.

## Moves

The first release record carried the group's whole table. That made the pause depend on the number of clients (250 ms at
100,000 sessions, for every piece), and in a sale it was 676 kB, because a failed hold stores the current value.

| Sessions of a span | Beside 100,000 sessions: none wrote to it; a sixth did | |
| --- | --- | --- |
| The whole table | about 250 ms (from a review) | |
| Those whose lowest and highest key enclose a part of it, found by a scan | 6 ms; 45 ms | Still a scan for each piece |
| **Those found in an index of each session's common key prefix**, merged without decoding a table first | 0.005 ms; 25 ms | Chosen |

The last two rows are `BenchmarkMoveSpan`, release and merge together, one run each on a busy machine. The prefixes are not
stored: for five minutes after a restart, a replica sends the sessions that it loaded with every span. A session that wrote to
the span must move even if all its operations are answered, because its watermark stops a late duplicate.

| Results | |
| --- | --- |
| Leave out those with values | Tried in an experiment: 676 to 35 kB, and 22 to 7 ms from Release to Acquire. But a lost reply to a failed hold becomes "outcome unknown" |
| Evaluate a failed condition again | Wrong if it now holds: the client may yet receive the first reply |
| **Send only bitmaps, and import the results right after Acquire** | Chosen. A duplicate whose result is on its way gets "retry", and the handoff cannot end before they have arrived |

Two more ways in which a move made a known outcome unknown: the source's floor ended the target's other sessions, and two
tables of 3 MiB exceeded the limit of results together. The floor now applies to the moved span alone, and imported results
raise the limit by up to 4 MiB. The limit of 100,000 sessions still counts both groups' together.

Knowing of operations on other keys is harmless, because a sequence names one operation. For the same reason a record made at any
index after the fence is valid, and the source need not store it.

## Moves behind gateways

On the fleet every client writes everywhere, so each session's prefix is short and the index excludes nothing. A ramp of conditional puts had a p99 of 848 ms
in the second of its first cut. The nodes' logs show why: the 30 Acquires of that cut came 146 to 809 ms after Prepare. One source had to send 30 release
records of all its sessions, and 18 MB of results for pieces that held almost no data.

| Option | |
| --- | --- |
| Encode the record once for all pieces | Saves the source's time, but not the bytes |
| A bitmap of routes for each session | Not built. A session that writes 150 times to 250 routes has touched about half of them (derived) |
| Refuse old sessions on the moved span | Turns a known outcome into an unknown one |
| Mark first attempts, which need no state | Wrong through a gateway: the delayed first copy can arrive after the second has applied |
| **Sessions older than 75 s follow with the results** | Chosen. Clients start a new session each minute, so only a late retry waits. So does a client whose clock is over 15 s behind |
| **Each page has the common prefix of its keys** | Chosen. Behind gateways a page has about one operation, so bitmaps and results of other spans stay behind |

`BenchmarkMoveFleetSpan` has 20,000 sessions and moves one of 250 routes. Two or three alternating runs on a busy machine:

| | Before | After |
| --- | --- | --- |
| Release record | 580 kB | 90 kB |
| Release; Acquire | 1.6 to 2.0 ms; 3.7 to 8.3 ms | 0.45 to 0.48 ms; 0.42 to 0.47 ms |
| What follows: bytes; time to export | 680 kB; 12 to 17 ms | 361 kB; 3 ms |

On 200 groups, the Acquires of that ramp's first cut then took 46 to 85 ms, for 19 pieces (one run). Those of three later cuts, from overloaded sources, still took 113 to 623 ms; the logs do not show why.

The target needs no list of what was left out: its log time is at least the source's, so it can apply the same age. The later export has every session, because
a follower's time may be behind that of the record. It also has the current floor, which covers sessions that the source has forgotten since.

What follows is still 18 bytes for each session that may have written to the span, and the record as much for each current one. Only an index by key would remove that.

## Idempotency keys

These outlive sessions and come from any client, so they are records: the first result, under the user
key and the idempotency key, expiring after ten minutes of log time. They share the cache, checkpoints
and expiry with other records, and move with their interval. One hot counter can have millions, so an
export can stop inside a key and continue at a cursor; the key is served only after the last part.
