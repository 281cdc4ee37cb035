# Every handoff rereads all recent moves, so a bulk split stalls its group

- **Found by** a model tester of splits, on real processes.
- **Trigger.** A few thousand routes leave or reach one group within a minute, as in a bulk `split`.
- **Symptom.** Each handoff takes longer than the last, and 16 to 47% of the operations on that group's other keys time out.
- **Cause.** `History.Trim` runs for each Release, Acquire and Delete, in the apply loop. It searches the ownership state for every move of the last
  minute, and copies them all. Release 0.2.0 had no such history.
- **Fix.** Each move keeps its retention from the time that it is added, or the feeds change. `Trim` searches the ownership state only for a move that it
  would drop, and copies pointers only if a dropped move is not among the oldest. A read had the same kind of cost, pieces times moves; it now uses
  binary searches. Measured: 0 of 4,352 operations failed, and 512 moves took 0.4 s at first and 1.0 s at last.
- **Not chosen.** Running sums, with drops only from the old end, would change replicated state: a pending Release or a longer retention keeps an older
  move. So the pass is still linear, with a few comparisons for each of at most 2 MiB of moves.
- **Tests.** `TestCostOfAMoveIsIndependentOfTheHistory`, `TestTrimAgreesWithTheReleasedBuild`.
