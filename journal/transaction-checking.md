# Checking transactions

## Problem

A check of each key by itself accepts a store without isolation: a read of one new and one old value is linearizable on
both keys. It also accepts a partial commit whose outcome is unknown, because an unknown write may or may not apply on
each key. The check across keys has to serve the seeded suite, and real runs of millions of operations.

## Options

| Option | Why not, or why |
| --- | --- |
| Porcupine on a model of all keys | Not built. It cannot partition the history, and each unknown transaction stays concurrent for ever, so the search multiplies what is already exponential for one key |
| Lists that every write appends to, as in Elle | Not built. It checks only its own workload, not holds with conditions and TTLs |
| Invariants, such as a constant sum | Exact for increments, idempotency keys and backups, but blind to real-time order. Used in addition, as the bank of the seeded suite |
| **A precedence graph from revisions** | Chosen. The store returns the version order of each key, which is the part that needs a search |

## Method

A transaction is an instant between its call and its return. On each key, the writer of a version precedes its readers,
they precede its delete or a write that required its revision, and that precedes the next version. An order exists
exactly if these edges have no cycle, and no path leads to a transaction that ended before the path's first began. One
topological sort decides both, and real time needs no edges.

Three kinds of access name no revision:

- **A read of an absent key** lies between two versions. The bounds from the sort, TTLs and deletes exclude intervals. It gets
  edges to the first and the last that remain, and the sort is repeated.
- **A transaction with an unknown outcome** has committed once a read returns one of its values. Its other writes then
  lie in an interval too, and whatever found another value before such a write could have been replaced precedes it.
- **An unknown delete or increment** has no value to recognize. In the seeded suite, half of the writing transactions put a new key,
  whose final read decides their outcome, and Porcupine then requires or forbids each of their writes.

Every edge holds in any correct history, also in a part of one. So a run is checked in overlapping parts of 6 s, in bounded memory.
Orders are too many to sample: the run keeps the count and a sum of hashes of the acknowledged ones, and compares it with a scan.

## What it finds

| Test | Result |
| --- | --- |
| 4,500 correct histories with unknown outcomes, TTLs and other writers | All accepted |
| 18 written histories with a defect: partial commits, fractured reads, write skew, a long fork, a stale read, a double application, a "not applied" that applied | All reported |
| 4,000 histories of a store without isolation, against an exhaustive search | 1,892 are illegal. Without deletes the verdicts are equal. With deletes, 41 illegal ones are accepted, and no legal one is reported |

The 41 are presumably reads that two absent intervals could explain, of which neither fits the other keys; they were not
examined one by one. Deciding those needs a search.
