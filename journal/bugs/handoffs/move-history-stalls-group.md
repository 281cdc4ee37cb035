# Every handoff rereads all recent moves, so a bulk split stalls its group

- **Found by** a model tester of splits, on real processes.
- **Trigger.** A few thousand routes leave or reach one group within a minute, as in a bulk `split`.
- **Symptom.** Each handoff takes longer than the last, and 16 to 47% of the operations on that group's other keys time out.
- **Cause.** `History.Trim` runs for each Release, Acquire and Delete, in the apply loop. It searches the ownership state for every move of the last
  minute, and copies them all. Release 0.2.0 had no such history.
- **Status.** Open. A possible fix: keep the sizes as running sums, and drop only from the old end. The history is replicated state, so the result
  must stay the same.
- **Test.** `TestCostOfAMoveIsIndependentOfTheHistory`, marked as expected to fail.
