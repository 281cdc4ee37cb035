# `GETDEL` deleted values that the gateway then dropped for lack of memory

- **Found by** a model tester of the clients.
- **Symptom.** With `--memory-mib 64` and slow readers, 5 to 15 of 192 values were deleted and answered with `UNKNOWN`. In a pipeline `GET k`, `DEL k`, the read could likewise be refused while the delete applied.
- **Cause.** The gateway requested a value's memory when the result arrived. A lone read can run again then, but these cannot.
- **Fix.** Such an operation reserves the largest value, 1 MiB, before it is sent, while under a quarter of the budget is in use. Otherwise its key's chain runs as a transaction
  that reserves a limit of 16 KiB for each value, or twice the connection's recent values. The group refuses that unapplied if its values exceed the limit, and it runs again once
  the connection can wait for the memory. A chain with `IDEMPOTENT`, or with two writes before cluster version 5, waits in that way at once. Any read at the end of a chain may run again.
- **Options.** Waiting for a reservation lets 200 commands on a stalled group take the whole budget. A limit on a plain write changes what a log entry does, and would need a new cluster version.
  A write with `IDEMPOTENT` stays as it was: a transaction has another record, and its repeat returns the value.
- **A first form** ended the batch instead, and cost most of the throughput. A batch had at most 80 such commands with the default memory, instead of 256.
  The reservations were a limit for the whole gateway, so more connections gained nothing. Pipelines of 500 pairs on one group, in commands a second (measured on 32 quiet cores,
  three alternating runs of 0332669d and 4218d363, which has other changes too):

  | Pair | 1 connection, before | After | 8 connections, before | After |
  | --- | --- | --- | --- | --- |
  | `GET k`, `SET k` | 220,000 to 259,000 | 99,000 to 140,000 | 908,000 to 1,050,000 | 100,000 to 142,000 |
  | `SET k`, `GETDEL k` | 225,000 to 272,000 | 97,000 to 139,000 | 843,000 to 1,009,000 | 110,000 to 127,000 |
  | Two `SET`s | 302,000 to 321,000 | 278,000 to 337,000 | 1,117,000 to 1,300,000 | 1,088,000 to 1,409,000 |
  | Two `GET`s | 226,000 to 274,000 | 246,000 to 298,000 | 1,092,000 to 1,210,000 | 1,033,000 to 1,376,000 |

- **Cost now** (measured on 32 quiet cores, three alternating runs of 1b579f2e and of the transactions, with another client program than above):

  | Pair | 1 connection, first form | Now | 8 connections, first form | Now |
  | --- | --- | --- | --- | --- |
  | `GET k`, `SET k` | 114,000 to 124,000 | 159,000 to 185,000 | 120,000 to 126,000 | 537,000 to 589,000 |
  | `SET k`, `GETDEL k` | 116,000 to 122,000 | 162,000 to 183,000 | 100,000 to 121,000 | 509,000 to 636,000 |
  | Two `SET`s | 236,000 to 323,000 | 296,000 to 361,000 | 935,000 to 1,202,000 | 1,064,000 to 1,242,000 |

  That is about 60% of the rate without any reservation. A size limit on a chain itself would cost a group less than a transaction. It changes a log entry, and is not built.
- **Tests.** `TestValuesThatAWriteRemovesAreReturned`, `TestChainsWithValuesNeedNoLargeReservation`.
