# The scrub never ended a pass while time-ordered keys were written

- **Found by** a model that tested the store.
- **Symptom.** With 500 ascending holds a second, no pass ended in 200 s, and damage behind the holds was not found.
- **Cause.** The interval between rounds depended only on the size of the tables, so a faster writer stayed ahead of the cursor.
  Repeated rounds and compressed key prefixes lengthened a pass beyond a day for the same reason.
- **Fix.** Once a pass has more rounds than that size predicts, the interval halves again and again, down to 10 ms. The leader then
  waits for the digests of healthy voters, which could otherwise be late. The predicted rounds take 16 hours, and all later ones 8.
- **Rejected.** Skipping the records that were written during the pass. Counters would then never be compared, although an
  increment keeps a wrong value wrong.
- **Tests.** `TestScrubPassEndsWhileAscendingKeysAreWritten`, `TestLargeStoreIsReadInADay`.
- **Cost.** A store of 60 GB is read at 1.1 MiB/s instead of 0.7. After overtaking a writer, the pass ends at that speed, at most 25 MiB/s.
  A writer of ascending keys that stays faster than the shortest interval allows still holds the pass, until it slows or its route is split.

## Open: `ascending-writes-hold-scrub`

Above 25 MiB/s the pass does not end within the promised day. Each round waits for a commit and three digests, so a shorter interval would gain little. Larger rounds would change what an entry does.
`TestPassOvertakesAFastWriterOfAscendingKeys` computes such a pass from the production intervals, and is expected to fail.
