# Checking histories at millions of operations a second

## Problem

`--check` has to verify linearizability for an hour, on keys that take 400,000 operations/s with
thousands in flight, while faults leave many writes with unknown outcomes. A general search is
exponential in the number of concurrent operations, and needs the whole history in memory.

## Options

| Option | Result |
| --- | --- |
| Porcupine on the whole history | Fine for short histories with tens in flight. With 40 concurrent puts followed by one impossible read it has to refute every order; the test `TestUnfinishedSearchIsNotAPass` uses that case. Not built for hot keys. |
| Porcupine with revisions in the model | Not built. The model can refuse a write that is out of order, so the search stops backtracking, but each step still copies a bit set as long as the history. |
| Revisions as the witness order | Chosen. 1.7 million operations/s on one core for one key with 4,000 in flight (measured on a busy machine, `BenchmarkMonitorHotKey`). |

The store says in each result which revision it wrote, read or removed. Sorting by revision gives the
only candidate order, and one pass compares it with real time. An operation that finds no record has no
revision; it must overlap a gap between two versions in which the key could be absent. The generator
publishes a watermark, the earliest call still in flight, and everything before it is checked and
dropped. Unknown increments and deletes are interchangeable, so old ones are only counted.

Trusting revisions does not weaken the check: values are compared too, and wrong revisions can only
produce a violation.

Porcupine remains in three roles: it checks the first 48 operations of every sampled key a second
time, it checks the simulated clusters' histories with all options, and it is the oracle for the
monitor's tests. Without unknown outcomes and TTLs, the two agree on 4,000 corrupted histories.

## What went wrong

- **Deletes had no position.** A delete first returned revision 0, like any absent key. Assigning
  deletes to gaps is then a scheduling problem in which both the eager and the lazy choice can be
  wrong. We changed the store instead: a delete returns the revision that it removed.
- **The first chaos run reported 687 violations**, and all that we looked at were the monitor's. It
  retired a version as soon as it saw its delete, although a read that began after the watermark could
  still precede that delete. Histories generated from a reference store found the same defect within
  120 seeds. A delete now waits until it has returned before the watermark.

## Limits

- When several sequences of unknown writes could explain a value, the monitor
  [consumes only what they share](../bugs/testing/check-misses-repeated-unknown-write.md), and [searches the rest at the end](../bugs/testing/check-approximates-unknown-writes.md).
- A key remembers up to 524,288 unknown puts. Beyond that it still checks the order, and reports a value that it cannot attribute as incomplete.
- Across generator processes there is no common clock. We considered bounding the clock error, which
  would make the check depend on the thing that the store avoids. Each process instead checks its own
  operations and allows versions that it did not write. Counters stay exact: the tallies add up, and
  the final read with the highest revision is the one made after all writes.
