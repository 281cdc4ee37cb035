# `--check` passes an order without its seats

- **Found by** the model that [designed the check](../../design/transaction-checking.md#limits), which called it a limit. It is open.
- **Symptom.** An `order` has an unknown outcome, its record is stored, and its sampled seats never were. The check passes that partial transaction. The seeded suite reports it.
- **Cause.** Orders are not in the sample. Their scan follows the end of the monitors, so a stored order never tells them that its transaction has committed.
- **Not built.** The monitors would have to keep the reads of those seats until that scan. A comparison with the last read alone misses each seat that has a TTL or another writer, as those of a sale do.
- **Test.** `TestRunOnARealCluster/an_order_without_its_seats_fails_the_check` is expected to fail.
