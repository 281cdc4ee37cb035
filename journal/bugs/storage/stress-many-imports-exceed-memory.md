# A split of many pieces imported them all at once

- **Found by** a model that stressed nodes. Another had noticed that each piece's release record repeats the sessions.
- **Symptom.** With 500 pieces of one 1 MiB value, a target with a budget of 256 MiB reached 648 MiB, and failed operations for 10 s.
- **Cause.** Every limit was for one handoff. The shared pace was charged only when data arrived, and for at most 64 KiB of a chunk.
- **Fix.** Releases, sweeps, imports of results, pulls and fetches each have a budget of 8 MiB for each source, with the recent
  answers as the estimate of the next. A paced chunk is charged in full.
- **Rejected.** A fixed number of calls: few enough for values of 1 MiB would slow thousands of small pieces. One budget for
  all sources: a source that does not answer would hold it.
- **Tests.** `TestManyPiecesOfLargeValuesAreImportedFewAtATimeAndAtThePace`, `TestManyLargeReleaseRecordsAreAcquiredFewAtATime`.
- **Cost.** Cold routes of large values now move at the documented 2 or 16 MiB/s, up to 16 times slower than before. The last
  pieces of a large manual split wait longer for their Release.
