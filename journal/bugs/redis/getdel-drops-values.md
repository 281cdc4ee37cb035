# `GETDEL` deleted values that the gateway then dropped for lack of memory

- **Found by** a model tester of the clients.
- **Symptom.** With `--memory-mib 64` and slow readers, 5 to 15 of 192 values were deleted and answered with `UNKNOWN`. In a pipeline `GET k`, `DEL k`, the read could likewise be refused while the delete applied.
- **Cause.** The gateway requested a value's memory when the result arrived. A lone read can run again then, but these cannot.
- **Fix.** Such an operation reserves the largest value, 1 MiB, before it is sent, while under a quarter of the budget is in use. Otherwise:
  - A write runs as a transaction of one step. The group refuses that unapplied if its value exceeds a limit, and it runs again with memory reserved.
  - A read ends its batch. It can then wait for memory, and the write waits for it. Any read at the end of a chain may now run again, not only a lone one.
- **Options.** Waiting for a reservation lets 200 commands on a stalled group take the whole budget. A limit on a plain write changes what a log entry does, and would need a new cluster version.
  A write with `IDEMPOTENT` stays as it was: a transaction has another record, and its repeat returns the value.
- **Cost.** A batch has at most 80 such commands with the default memory, instead of 256. On a gateway with over a quarter in use, a `GET` and a write of its key take two round trips.
- **Test.** `TestValuesThatAWriteRemovesAreReturned`.
