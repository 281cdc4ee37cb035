# The scheduler did not see the backlog of transactions on several groups

- **Found by** the check of the promises, and reproduced by a model that tested sales.
- **Symptom.** A demand of over 1,000% of the capacity was reported as 104 to 179%, so a relief was sized for a fraction of it.
- **Cause.** Such transactions wait at the coordinator's gate, before the engine, and only the engine reported what it held back.
- **Fix.** The attempts that a gate releases share the number of transactions that it has held back since its last release. Their prepares and
  commit carry that weight, and the leader counts them as many times. It is an annotation in an unused option, so it passes gateways, and
  earlier builds ignore it. Only operations that need the write role have a weight.
- **Rejected.** Held-back records, as the engine sends: the coordinator knows no groups, and a gateway forwards only operations.
- **Tests.** `TestTransactionsAtAGateCountOnceAsOfferedLoad`, `TestOnlyATransactionThatWritesCountsByItsLoadWeight`.
- **Cost.** Two to four bytes in such an operation. The finishes of transactions that never start are not counted.
