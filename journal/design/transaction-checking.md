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
examined one by one. Deciding those needs a search, which [was added later](../bugs/testing/check-accepts-illegal-transactions.md).

## The seeded suite

| Test | Does |
| --- | --- |
| `TestTransactionsUnderRandomFaults` | Mixed transactions, single-key operations and scans under every fault of `TestRandomFaults`, with crashed and paused coordinators, a gateway, forgotten sessions, the scheduler and backups. A bank adds idempotency keys: its balances must equal its receipts, in the store and in each backup. No intent or commit record may remain |
| `TestCrashAtEveryStepOfATransactionAndAHandoff` | 8 steps of a transaction, 17 of a handoff, and a crash of the coordinator, the source's leader or the target's: 408 cases. Each has 16 variants: which keys move, which step is reached first, and whether leaders resolve the transaction before its held message arrives. `-first-seed` rotates them |
| `transactions_test.go` | One test for each failure that other stores have published, and for each trap of the design. A feed does not exist here, so its two failures became a replica that misses a split and a merge |
| `transaction_progress_test.go` | Commit rounds when idle, opposed transactions, a full table of intents, and clients with wrong clocks |

### Mutations of the real code

Each row is one edit. The figures count the failing directed tests, cases of 408, and seeds of 16 (simulated).

| Mutation | Directed | Steps | Random |
| --- | --- | --- | --- |
| One finish in 16 writes nothing | 2 | 22 | 16 |
| Reads pass write intents | 4 | 24 | 12 |
| Reads pass the shared lock of an expired key | 1 | | |
| Writes pass shared locks † | | | 14 |
| Single-key writes pass locks | 1 | 39 | 14 |
| Scans pass locks | 1 | 3 | 1 |
| A resolve does not prevent the commit | 2 | 37 | 4 |
| Aborted IDs do not move † | 1 | 2 | |
| Intents do not move † | 3 | 28 | 11 |
| Commit records do not move † | 1 | 14 | 3 |
| The source keeps its intents | 3 | 91 | 11 |
| A checkpoint lacks the table | 3 | | 13 |
| Only the anchor's ownership is checked | 3 | a panic | 16 |
| A step does not wait for its import † | | | 3 |
| A step in another importing span runs | 1 | | 4 |
| A commit is not deduplicated | 1 | 5 | 6 |
| An unknown commit is reported as not applied † | 2 | | 8 |
| An unknown commit discards its intents † | 1 | | 4 |
| The coordinator forgets after a failed finish † | 1 | | |
| The resolver forgets after a failed finish † | 2 | | 1 |
| A failed prepare skips the idempotency record | 2 | | 16 |
| A repeat writes its intents | 1 | | 16 |
| The anchor of an idempotency key follows the routes | 2 | | 14 |
| A read of several groups has one round | 2 | | 16 |
| A backup ignores intents † | 1 | not run | 5 |
| A backup writes undecided intents | 2 | | 9 |

The first version of the suite missed one of these altogether: the coordinator's forget after a failed finish. Its random seeds
also missed commit records that do not move, and an unknown commit that is reported as not applied. **Wrong guess:** that timeouts
of 20 ms to 3 s and 14 route changes a run would reach those. A commit takes 3 ms and a record lives for 500 ms. So one worker now has
a timeout of 2 to 6 ms, a route change follows each crash of a coordinator, and two directed tests were added. The first and last
figure of the rows marked † are from after that.

### Defects found

The review was by a model that had written none of the code.

| Defect | Found by | Fix |
| --- | --- | --- |
| **A span was lost for good.** Moves and merges gathered 48 MiB of intents in one route. Its next release record exceeded a log entry, and a released span is frozen, so its intents could never end | Reading; reproduced in the simulation | The source refuses the release above 20 MiB |
| A repeat with an idempotency key was reported as too large, and so as unapplied, if a value that it reads had grown since its commit | Reading | The anchor's group answers first |
| An abandoned transaction whose birth was ahead of its anchor's log time kept its locks until then | Reading | A resolve aborts it |
| An abandoned transaction keeps its locks while the catalog is down, because the resolver has no routes | Reading | None; [a documented limit](../../docs/reference/guarantees.md#transactions) |

### Runs

- **Simulated:** 2,500 seeds of `TestTransactionsUnderRandomFaults` pass with the invariants enabled, 300 of them on the suite's first version.
  Together they have 4.8 million answered transactions, 141,000 transactions of crashed coordinators, 99,700 finished handoffs and
  31,700 checked backups. All 16 variants of the 408 crash cases pass. At commit 99011d9, another 500 seeds and all variants pass.
- **Real processes:** `scenarios/chaos.yaml` passed its check for 240 s on three groups with TLS, on a busy machine: 193 faults, 2,060 route
  changes, 7.3 million checked operations, 168,000 checked transactions and 41,761 orders. 9% of the operations on seats failed, and 2 to 4% of the others.

## Speed

Measured at commit 99011d9 on a 32-core virtual machine, with one core a node and TLS; [the page of earlier figures](../measurements/earlier-figures.md#transactions) has the
commands. In the three runs the processors waited for the host for 14%, 66% and 0.3% of the time that they ran.

| Target | Runs | Verdict |
| --- | --- | --- |
| 100,000 holds/s on one group | 76,000; 84,000; 89,000 in a closed loop | Missed. [The profile](transactions.md#speed) has no dominant cost |
| 20 times etcd | 17.0; 21.7; 17.9 within a p99 of 50 ms. Without that bound etcd reached 7,000; 4,600; 5,300 | Missed in two runs |
| 40,000 orders/s on two groups | Clean; 7 of 10 seconds clean and 3.5% failed; clean | Met, except on the starved host |
| Two commit rounds when idle | A median of 2.8; 2.6; 2.9 ms, against 2.0; 2.0; 1.8 ms for one round. In the simulation, two rounds within 5% | Met |
| A ramp to three times one group's rate, every second clean | With 60,000/s as that rate: 11, 3 and 17 of 18 seconds | Missed |
| Single-key rates within 2% of commit 2bab3cf | See below | Not shown |

On the quiet host, the ramp's one slow second (68 ms) was that of its cut, at about 58,000 holds/s. In the other two runs the generator was late in 5 and 11 seconds.
One earlier run, of commit 005ee11 on a quiet host, fell behind at a steady 75,000 holds/s from its seventh second. Its ramp to 240,000/s failed
nothing, with 11 of 16 seconds clean and one cut.

| Thousands a second, in alternating runs | 2bab3cf | 99011d9 |
| --- | --- | --- |
| Puts | 685; 324; 545 | 577; 582; 685 |
| Gets | 2,408; 1,296; 1,948 | 2,375; 1,586; 1,939 |
| Increments of one key | 1,262; 912; 903 | 1,057; 806; 1,137 |

Runs of one commit differ by up to a factor of two, so these cannot show or exclude a change of 2%. The commits also differ in more than transactions.

## Limits

- A real run checks a sample of the keys, and the violations whose operations lie within 3 s of each other.
- An order with an unknown outcome that exists without its seats was not noticed, until [the run read its key](../bugs/testing/check-passes-order-without-seats.md).
- With several shards, a read of an absent key says little, because another shard may have removed it.
- The checker takes one operation for each key of a transaction. Repeated keys are covered only by the bank. Optional steps [were added later](../bugs/testing/check-accepts-illegal-transactions.md).
- The gateway's `MULTI` and scripts need real sockets, so the seeded suite does not run them.
