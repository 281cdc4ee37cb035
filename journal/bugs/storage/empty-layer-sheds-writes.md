# An empty cache layer could count as full, and shed all writes

- **Found by** a model that read the code. It was never observed in a running cluster.
- **Cause.** A new layer's hash table is sized for the records of the previous one. If the lookup index then takes the cache's
  memory, that table alone can exceed the limit. The store sheds writes, and a checkpoint keeps an empty layer as it is.
- **Fix.** Freezing an empty layer shrinks its table.
- **Test.** `TestEmptyLayerShedsNoWritesAfterItsLimitHasShrunk`.
- **Cost.** After an idle checkpoint interval, the table grows again with the next writes.
