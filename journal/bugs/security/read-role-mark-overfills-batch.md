# A reader's relayed calls could each get their whole batch

- **Found by** a model that read the code, and confirmed by a unit test. Release 0.2.0 has the same code.
- **Cause.** A gateway limited a batch of forwarded operations to 4 KiB by their sizes on arrival. The read role's mark
  adds a byte to a prepare, finish or watch. A batch that grew beyond the limit was taken for one large operation, so
  each of its calls got the bytes of all. What a leader and the client then do was not examined.
- **Fix.** Only a batch of one operation is passed on whole.
- **Test.** `TestEachCallOfAFullBatchHasOneOperation`.
- **Cost.** One comparison for each batch.
