# Bug: check-accepts-illegal-transactions

- **Found by:** the checker's comparison with an exhaustive search, and a model that listed the known bugs.
- **Symptom:** The checker accepted 41 of 1,892 illegal histories. No checked history had the optional steps that `EXEC` uses.
- **Cause:** A read of an absent key that fitted several gaps between versions got only the constraints that those share. The checker
  also assumed that every step of a committed transaction has succeeded.
- **Fix:** It tries each gap, with backtracking. An optional step with an unknown outcome may have failed alone.
- **Test:** `TestMonitorsAgreeWithAnExhaustiveSearchOnAStoreWithoutIsolation` now requires equal verdicts.
  `TestOptionalStepsUnderRandomFaults` checks optional steps on a simulated cluster, and found no violation in its 16 seeds.
- **Cost:** The search visited up to two million nodes and edges for each check, and [accepted the rest](check-search-is-bounded.md).
