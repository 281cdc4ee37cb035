# Cutting a route while it moves

## Problem

A cold move of 220 MB takes two minutes, and a moving route could not change. A sale that began meanwhile ended the pacing, but its one target then
had to carry the whole sale and the import. About a third of the operations of a ramp failed.

The decision log shows the cause: 107 `handoff_in_progress` skips and no cut, while the p99 went from 30 ms to the timeout.

## Options

| Option | Outcome |
| --- | --- |
| A more aggressive sweep, or one that yields more | Measured earlier ([relief.md](relief.md#one-rule-for-the-sweep)): the import ended after 5 to 9 s either way, because the target writes back about 45 MB/s |
| Ingest tables instead of records | Measured earlier ([cold-sale.md](../measurements/cold-sale.md)): the import ended no sooner |
| Move a large route as pieces of 32 MB, or divide the handoff when heat appears | Not built. A hot piece is free after about a second, which suffices for a ramp on a narrow window. A step still waits for that second, and a sale on the whole route for the whole import. A manual move would also leave seven routes |
| The next target imports from both earlier groups | Not built. Routes, fetches and the sweep would all need a list of sources |
| **Supersede the handoff, and read through** | Chosen. Relief no longer depends on the import at all, and the next target runs an ordinary handoff |

With the last, group B releases a piece to C although it has not imported it from A. B's copy is then as immutable as any released span: its own
records over A's. When C asks for keys that B lacks, the replica of B asks A and merges the answers. That adds a round trip, and work on B's followers.

Measured with `scenarios/sales/ramp-during-move.yaml` to 540,000 puts/s: four groups on nine cores of a shared machine, one run each.

| | Failed of 4.3 million | Highest p99 of a second | Changes |
| --- | --- | --- | --- |
| Before | 668,870 | 1,000 ms | none |
| After | 0 | 57 ms | two cuts, the first 5.7 s into the move |

On six groups with TLS, `step-during-move.yaml` steps to 500,000 operations/s of a real sale on the whole moving route. In three runs the cut came 40 to 50 ms after the step, and
nothing failed. The p99 of the first 100 ms was 189, 215 and 167 ms, and below 50 ms from 0.2, 0.3 and 0.2 s on. In the first run, on a new machine, it rose again two seconds later, to 162 ms.

**The price.** A cannot receive any of these keys until the old handoff has ended, so the relief has one target less, and on two groups none. There the sweep
still speeds up after a second of overload. A key that is not imported needs a replica of each origin, of which the catalog allows three.

## The exhaustive search

[`ownership/search`](../../internal/storage/ownership/search) visits every state of an abstract model. It was written **after** the code, and found no fault in it. It has two keys,
puts and deletes, cuts, moves, merges and cancels. Any message that was ever sent may arrive at any time, which also covers changes of leader. In each state a key has at most
one owner, which returns its latest write, and some step other than a cancel is possible until every handoff has ended.

| Groups | Changes | Of which the first that may cut | Writes | States |
| --- | --- | --- | --- | --- |
| 3 | 2 | the second | 1; 2 | 282,537 (the default); 1,326,971 |
| 3 | 2 | the first | 1 | 3,060,548 |
| 2 | 3 | the second | 1 | 329,656 |
| 3 | 3 | the third | 1 | 2,462,148 |
| 3 | 3 | none, so A to B to C to A | 2 | 551,451 |
| 4 | 4 | none | 1 | 8,207,932 |

`TestEveryGuardIsNeeded` leaves out each of 13 guards, and requires a wrong answer or a dead end. Sessions, expiry, transactions and forgotten routes are not modelled. States that differ
only in messages which can no longer pass their guards count as one; without that, the smallest search did not end in a minute.

## Guards in the code

`TestHandoffsSurviveAnyDeliveryOrder` is a second model: the real transitions on four groups, with blind puts, cuts, cancels and a network that may deliver any message again at
any time. It is a random search; 10,000 runs of 120 steps passed. Each guard below was removed once, and the named test then failed.

| Guard | Without it | Test |
| --- | --- | --- |
| A deletes only when no span of B has it as origin, released ones included | C reads a deleted copy | that model |
| That test also needs later routes for all of the span | A deletes before B has acquired | that model |
| B releases an importing piece only after the route update | The other pieces shrink at their old generation. A fetch for the old span then imports nothing, but proves its keys absent | that model's invariant |
| A cancelled piece keeps importing | Its missing keys are lost | that model |
| A fetch request carries its span's generation | Pieces share a generation, so one piece's fetch would prove another's keys absent | `TestFetchRequestFromBeforeACutProvesNothing` |
| B releases only after it has A's results | A lost reply becomes an unknown outcome | `TestSpanIsReleasedOnlyWithItsResults` |
| A merged part of one key ends at the lower of two cursors | Idempotency records are lost | `TestSpanMovesOnBeforeItsImportEnds` |

That model first missed the fourth: it read every key through the origin, also where the group claimed to own it.

A backup used to take a released copy as the state if no group had acquired its keys. With a chain, A's copy can outlive B's, and would be taken if C had no
marker. The target must now show that it is still prepared.

The other random fault tests cut a moving route only by chance. `TestCutsOfMovingSpansUnderRandomFaults` runs their workloads on four groups, with stalled sweeps and
forced cuts. 160 seeds passed:

| Workload | Pieces cut during an import | Released before its end |
| --- | --- | --- |
| Operations | 655 | 32 |
| Transactions, mostly with backups | 905 | 26 |
| Backups with idempotency keys | 558 | 94 |
| Orders and chains | 270 | 13 |

## When the scheduler may cut

At once after Acquire, unless the move is itself a relief. Its target looks overloaded while it drains the backlog, and the old rule had hidden that.
Such a piece waits for one second.

## Results

Measured at 99011d9: six groups, one core a node, TLS, defaults, a quiet host and no warm-up. [The page of earlier figures](../measurements/earlier-figures.md#sales) has the commands. The first ramp during a move was the
first load on a new machine. Its history checks passed; the other two scenarios ran without one.

| Ramp | Failed | Worst second's p99, ms | First cut for load |
| --- | --- | --- | --- |
| To 900,000 puts/s during a move; 6.3 million operations | **81,270**; 0; 0 | 1,000; 25; 28 | 2.4 to 2.5 s into the ramp |
| To 580,000 puts/s over 5 million keys | 0; 0; 0 | 360; 33; 30 | 3.0 to 3.1 s |
| To 348,000 holds/s of new UUID keys | 0; 0; 0 | 19; 21; 21 | 5.7 s |

So the target of no failure is **missed** in one run. Its p99 rose at second 12, seven seconds after the cut, and the next cut came at 14.8 s. It was not traced. A cold ramp on four groups of a shared machine
failed 32,097 operations in what may be the same way: an importing target began to fail them while it reported 17% of its capacity, and the scheduler acted two seconds later. A stall without a rise of the load is
no evidence for it. The suspect is that target's first large write-back, which the slower sweep has moved to the ramp's peak (inferred, not tested).

A counter with idempotency keys was moved by hand at 140,000 decrements/s, after 12 s of them. The move of 123 MB ended within 17 s, a second began, and nothing failed; seven of those 28 seconds had a p99 of
59 to 138 ms. That is one run on three groups of a shared machine, with the data in tmpfs, shortly before 99011d9.
