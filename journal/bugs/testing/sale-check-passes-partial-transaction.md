# `--check` passed a partial transaction that was first read late

- **Found by** a model that tested sales.
- **Symptom.** Seats of an order with an unknown outcome were read 10 s later, the order was missing, and the check
  passed.
- **Cause.** `SerialMonitor` forgot an unknown transaction after 3 to 6 s, whatever the scenario's timeout.
- **Fix.** It keeps such transactions by their unique values, and a read of one returns the transaction to the next
  check. The overlap follows the timeout.
- **Attempts.** Restoring the transaction alone would report a correct history in which a discarded write had replaced
  one of its keys. So each key also keeps the latest return of its discarded writes. Generated histories then showed that
  increments can return a counter to the value of a put, which must not take its revision from such a read.
- **Test.** `TestUnknownTransactionIsCheckedHoweverLateItIsRead`.
- **Cost.** The checker's memory grows with the number of unknown puts on sampled keys.
