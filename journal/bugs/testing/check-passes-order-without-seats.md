# `--check` passed an order without its seats

- **Found by** the model that [designed the check](../../design/transaction-checking.md#limits), which called it a limit.
- **Symptom.** An `order` had an unknown outcome, its record was stored, and its sampled seats never were. The check passed that partial transaction. The seeded suite reports it.
- **Cause.** Orders are not in the sample. Their scan follows the end of the monitors, so a stored order never told them that its transaction had committed.
- **Fix.** The run reads the key of each such order right after its outcome, and again before the last reads of the seats. If it exists, `ConfirmCommit` tells the
  serial monitor that the transaction had committed by the end of that read. A later read that lacks its value, before its TTL or a write can explain that, is then a violation.
- **Not chosen.** The scan at the end gives no useful bound of the commit: a seat with a TTL may have been held and freed at any time before it.
  It also follows the last reads of the seats, so an order that commits in between would be a false violation.
- **Bounds.** Like every check, it needs a read of the seat that contradicts the order. With several shards, another writer may explain any such read.
- **Cost.** Two gets for each order with sampled seats and an unknown outcome, and its key in memory.
- **Tests.** `TestRunOnARealCluster/an_order_without_its_seats_fails_the_check` and `TestConfirmedCommitRequiresItsWrites`.
  `TestMonitorsAcceptSerializableHistoriesWithConfirmedCommits` requires that 4,000 correct histories pass, with early and late confirmations.
