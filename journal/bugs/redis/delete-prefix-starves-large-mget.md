# Deletions of other prefixes made large `MGET`s fail

- **Found by** a model tester of clients, on real processes without a fault.
- **Symptom.** Beside a `DeletePrefix` every 20 ms, 10 of 10 `MGET`s of 20,000 unrelated, constant keys failed with "others kept writing the keys".
- **Cause.** A span deletion, or a load of tables, reset the replica's list of writes, so each round read all keys again. No pause holds those operations, and
  the fallback to locks followed only failed pauses.
- **Fix.** The list keeps the last such spans, and is incomplete only for a reader whose first and last key enclose a part of one. After four rounds with an incomplete
  list, whatever the reason, a read continues with revisions and locks. The same load then failed none, with a mean of 0.10 s (busy machine).
  Sending the spans to the reader would be exact, but a list is already as large as a value may be.
- **Tests.** `TestBulkReadEndsBesideSpanDeletions`, `TestWriteOfASpanEndsOnlyTheListsOfItsKeys`.
