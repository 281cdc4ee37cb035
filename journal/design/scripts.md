# Redis scripts and transactions

## Problem

Lock and rate-limit libraries are Lua scripts, and redis-py's default pipeline is a `MULTI`. A script decides what to write
from what it reads, but a transaction here is one-shot: conditions and writes, sent once.

Unless a figure says otherwise, it is measured in one 1.5 s run on 12 cores of a shared machine, which the nodes, the gateways and
the load all used. A commit took about 2 ms. Such figures show orders of magnitude; [docs/redis.md](../../docs/use/redis.md) has the careful ones.

## Where a script runs

| Option | Outcome |
| --- | --- |
| In the state machine | Rejected on paper. It has no conflicts, but every replica would need an identical, deterministic interpreter for ever, a slow script would stop the group, and keys on two groups still need something else |
| In the gateway, one conditional commit for each script | Rejected on paper. One key admits one script for each commit: 474/s with one connection, and no more with many |
| In the gateway, with a queue for each contended key | Chosen. A round runs the waiting scripts in turn on the pending state, and commits their net effect |

A script that needs a record which is not loaded is stopped, and runs again after the load. Waiting inside the script would hold an
interpreter for each connection. `math.random` has one seed for each script, and `TIME` one value for each round, so that a
repeated run asks for the same keys. A script that only overwrites needs no load.

An expiry that a script sets as a duration is committed as a duration. As an absolute time by the gateway's clock, a lock could end early.

`EXEC` needs none of this unless it has a script or a command such as `APPEND`: its commands become optional steps, and `WATCH` a
condition. The cost is that an absent key has no revision, so `WATCH` misses a key that was created and deleted again. Tombstones with
revisions would fix that, at a cost to every delete.

## Other writers of the key

The first design took turns with other gateways: a random pause after each commit, and rounds that halved after 50 ms without one. The wrong
guess was that other gateways are the hard case. One client that loops on `INCR` puts a write into every log entry, so every commit fails.

Now a queue with three conflicts in a row takes a shared lock on the key, reads it, runs, and sends the release directly before the
commit. The waiting writers resume only once the release has applied, which is after both. This needed no new operation, and
nothing depends on it: the commit still has its condition.

Scripts per second, with plain increments per second in brackets:

| Load | Pauses and halving | Lock after 1 conflict | **After 3** | After 3, with pauses |
| --- | --- | --- | --- | --- |
| 256 scripts, 1 plain writer | 10, and timeouts (570) | 18,600 (210) | 15,600 (450) | 12,900 (390) |
| 256 scripts, 256 plain writers | 0 (52,000) | 11,000 (22,900) | 10,300 (46,600) | 7,800 (40,700) |
| 1,024 scripts on 2 gateways | 47,300 | 31,100 | 40,500 | 46,300 |
| 1,024 scripts on 8 gateways | 20,200 | 8,900 | 14,300 | 17,900 |
| Stock and an order on another group, 4 gateways | 3,300, and timeouts | 4,900 | 4,800 | 5,600 |
| The same on 1 gateway, 16 plain writers | 0 (4,400) | 7,100 (2,700) | 3,500 (4,100) | 3,300 (5,000) |

The pauses gain about as much between gateways as they lose beside plain writers, so they were removed. They are in commit b7f1d75.

Each commit carries the scripts of one gateway, so more gateways lower a single key's rate. Forwarding scripts to one gateway for each
key would fix that, and was not built. They now [run at the leader](scripts-at-the-leader.md).

A pipeline of scripts on unrelated keys forms rounds of 128 keys, which conflict on a different key each time. Halving a round in that case
raised four gateways from 6,200/s with a p99 of 880 ms to 10,200/s with 300 ms.

## What limits one key

A script costs the queue's goroutine about 8 µs, of which the interpreter is 6, with a flat profile. That bounds a key near 120,000/s, and pipelined
connections reach it. With 1,024 unpipelined connections the goroutine is idle for 42% of the time, waiting for commits.

Adding late arrivals to a running round, to save a small commit between two large ones, gained nothing there (60,000 to 73,000/s against 64,000
to 78,000, four runs each) and was dropped. Running the next round during the commit would close the gap, and was not tried.

With a distinct order key in each script, a round holds 127 scripts and needs a read and a commit: 12,000 to 19,000/s.

## What atomicity costs `MGET` and `DEL`

| Commands per second | Per key, before | One transaction each | Joined, and 128 at once |
| --- | --- | --- | --- |
| `MGET` of 4 keys, 256 connections | 52,000–57,000 | 31,000 | 54,000 |
| The same, 8 pipelines of 100 | 180,000–209,000 | 54,000 | 89,000 |
| The same with keys in common | 226,000 | 6,900 | 274,000 |
| `MGET` of absent keys on two groups, 256 connections | 51,000 | 9,200 | 12,800 |
| `DEL` of 2 keys, 8 pipelines of 100 | 134,000–177,000 | 53,000 | 111,000 |
| `MULTI` on one counter, one pipeline of 100 | | 530 | 39,500 |

Neither change affects the first and the fourth row, whose spread is the machine's. Transactions that share a key must be ordered, so each waited for the one
before it; now consecutive ones are joined. Those without a common key are not, because that would turn transactions on one group into one on several.

## The sandbox

gopher-lua has no limit on memory, except one that ends the process.

| Option | Outcome |
| --- | --- |
| Sample the heap's growth | Rejected on paper. The heap is shared, and one instruction can allocate 1 GiB: `t[6e7] = 1` fills the array up to that index |
| A fork with accounting | Rejected: it would have to be maintained |
| Rewrite the syntax tree, so that each allocating construct calls a function that counts | Chosen. It counts allocations and not live memory, so a long loop of `s = s .. x` reaches the limit early |

Its pattern matcher cannot be interrupted and recurses for each byte, its `gsub` is quadratic, and its traceback has a line for each tail call. The package
has its own matcher, and its own `string`, `table` and `cjson` functions. Reading the library and comparing it with Valkey also showed wrong results, which the
rewrite avoids:

- `a, b = b, a` on locals, and a caught error, which disconnected closures from their variables.
- `"010" + 0` was 8, and `tonumber("1e3")` was nil.
- A constructor with a multiple of 50 elements before a call overwrote them.

A review by a second model then exceeded the limits in three ways: one library call that converted thousands of 20 MB strings to numbers ran for 12 s,
and the trailing nils of a constructor and the expansion of `%q` were not counted in time. Each now has a test. The method's weakness is that every
library function must count for itself.

15,000 random patterns gave Valkey's results, except 27 with a back-reference to a position capture, which is an error here.

## Faults

24 redis-py clients on two gateways ran scripts and `MULTI` blocks on three keys for 60 s, through 48 faults on real processes: killed nodes and gateways,
paused groups and moves. 11,968 succeeded, 260 were not applied and 92 unknown. No reply was repeated, no `MGET` saw a part of a transaction, both counters
equalled the 11,982 that applied, and the slowest error took 1.51 s. That was one run, and the gateway's Redis side is not in the seeded simulation.

## A repeated key behind a stalled group

A batch stopped waiting for a busy key once the connection's oldest batch had used half of its timeout, even if the key's own operation had just
begun on a healthy group. It now also waits while that operation is younger than a quarter of the timeout.
