# One large DEL filled a low disk

- **Found by** a model that tested the commands on over 128 keys.
- **Symptom.** On three full disks of 200 MiB, a `DEL` of 60,000 keys left 0 to 6 MiB. Checkpoints failed, and the group then refused writes
  and deletes for good.
- **Cause.** A low disk admitted a bulk transaction like single deletes. It takes about seven times their log, a checkpoint holds its intents
  too, and its commit and finishes cannot be held back.
- **Fix.** A leader refuses a bulk prepare with `disk_full` unless four times the size of its intents fits, with those of other bulk
  transactions. They may use the writable space, or half of the reserve for deletes. The gateway replies `ERR not applied` and asks for fewer
  keys. The same limit applies to a read with over 2.5 MiB of locks, which then goes on with 2.5 MiB. No log entry changes.
- **Tried.** A limit on the intents that exist, without the reservations and without room for the log's next file of 16 MiB. Sixteen clients
  then filled the log with attempts that were refused halfway, and one run of two stalled at 5 MiB.
- **Tests.** `TestBulkPrepareIsRefusedUnlessItsTransactionFitsOnTheDisk` and `TestLargeDelete/disk`. On real processes, 1 or 16 clients shrank
  their commands after each refusal, down to single keys. All eight runs deleted every key and left the group writable. In one of them, one
  replica's disk filled: a leader protects only a majority.
- **Cost.** Release 0.1.0 ran such a command key by key. Now it is refused, and a client that only repeats it frees nothing. A leader sees only
  whether its followers are low, so until then it judges by its own disk.
