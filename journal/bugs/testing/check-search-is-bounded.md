# Bug: check-search-is-bounded

- **Found by:** the model that [added the search](check-accepts-illegal-transactions.md).
- **Symptom:** `--check` accepted a fractured read after 2,000 unrelated reads that each fitted two absences of their key.
- **Cause:** Each choice copied and traversed the whole graph. The search therefore stopped after a few hundred choices, and that counted as a pass.
- **Fix:** A choice updates only the bounds that it narrows, and is undone from a log. Reads are placed in the order of their returns, each
  nearest to the middle of its interval, and those that have failed go first. A search that exceeds its work is the violation `incomplete`.
  The propagation before it runs to its end, where it stopped after eight rounds.
- **Tests:** `TestReadThatFitsNeitherAbsenceOfItsKeyIsReported`, `TestUnfinishedSearchOfIntervalsIsNotAPass`,
  `TestSearchFindsAnOrderOfManyConcurrentAmbiguousReads`.
- **Cost:** A correct history can now fail as `incomplete`. The limit is 67 million visits, and 16,384 more for each ambiguous access. The worst
  of 36 generated histories, with 1,000 transactions in flight on four keys, took 26 million for 6,894 accesses, in under a second.
