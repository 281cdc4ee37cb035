# A large read paused the writes of other users' keys between its own

- **Found by** the model that wrote [large reads without locks](../../design/large-reads.md).
- **Symptom.** Writes between a read's lowest and highest key waited for up to 30 ms in each 100 ms, also outside the reader's prefixes.
- **Cause.** A leader knew only those two bounds.
- **Fix.** A pause has a Bloom filter of the read's keys, and a leader merges those of its readers. A fixed size keeps that merge, and the check of a write, independent of their number.
  The user's prefixes would have been exact for other users, but not for another application with the same user.
- **Tests.** `TestLargeReadPausesOnlyItsOwnKeys`, `TestPauseHoldsNoKeyBetweenThoseOfItsReaders`.
- **Cost.** 8 KiB for each reader, group and pause.
- **Still open** (`large-read-pauses-other-keys`). By calculation, the filter holds 1% of the other keys between the bounds at 3,500 keys, 21% at 20,000, and 91% at 100,000.
  A leader also holds all scripts, whose keys it knows only once they have run (`TestPauseHoldsNoScriptOnOtherKeys`). Holding a script's commit instead was not tried.
