# A tier's step reached into the next namespace, and revealed deleted records

- **Found by** a model that read the code, before any release had it.
- **Cause.** A step selects the tier's tables that overlap its namespace, and ends where one of them ends. This build's tables have one namespace each. After a move,
  release 0.2.0 writes one table with the range deletions of both the data and the idempotency records. The step then ended among the idempotency records,
  whose other tables were not its inputs. It dropped the range deletion above them, so the deleted records returned on that replica. With a table that has pairs of
  both namespaces, its output would have hidden newer versions.
- **Why no test saw it.** The model of `lsm` ran every tier over all keys, and that of the engine has only this build's tables.
- **Fix.** A step ends within its tier's span. It costs one comparison for each step.
- **Tests.** `TestTierOfOneNamespaceRevealsNoDeletedRecordOfAnother`. The tiers of `TestTablesMatchMapAndPebble` now have two spans that tables cross; without the fix, 7 of 24 seeds failed.
