# The shared locks of repeated reads fill a low disk

- **Found by** a model that tested the fix of [the large DEL](large-del-exhausts-low-disk.md).
- **Symptom.** Three disks of 200 MiB refuse writes at 33 MiB free. One client deletes single keys, while three repeat an `MGET` of 8,000
  keys that include them. Within seconds 0 to 1 MiB is free and checkpoints fail. The group then refuses writes and deletes, also after the
  readers stop. Single reads work, and no loss of data was seen.
- **Cause.** Each shared lock logs a prepare and a finish, and a low disk admits them at any rate. The log allocates a sixth file of 16 MiB,
  and keeps the file that it truncates for reuse. The store grows by about as much, so the next checkpoint does not fit, and deletes wait for it.
- **Tried.** Neither attempt alone prevented the outage.
  1. Shed shared locks and watches while `DelaysDeletes` is true, and send no finishes after an attempt that was shed. Both runs filled the
     disks. In the monitored one the new file existed after a second. The disk is measured only every 500 ms.
  2. In addition, start a checkpoint on a low disk once the log since the last one exceeds a sixteenth of the free space. All three runs
     still allocated that file, and fell to 0 to 4 MiB. Truncation always left 64 MiB of log.
- **Fix.** The store's reserves shrank with the disk, and the log's sizes did not: on 200 MiB, the log had a reserve of 5 MiB and grew in steps of 16.
  1. A log file takes at most 1/160 of the disk, and truncation leaves at most four such files. Nothing changes from 2.5 GiB on.
  2. A low disk removes the truncated files but one, so a checkpoint returns the space of its entries. An exhausted one keeps no log for a lagging follower.
  3. Every operation that needs the log waits with the deletes, unless it only ends a transaction.
- **Result.** The case above, on real processes: before, two disks reached 0 bytes within 15 s and no key could be deleted. Afterwards no disk fell below
  23 MiB, no read failed, and all keys were deleted. The disks also held 115,000 values of 1,000 bytes instead of 66,000.
  In four runs with 16 clients that sent large `DEL`s, two of them beside eight readers, no disk fell below 21 MiB.
- **Cost.** On a critical disk, a read that needs locks can be shed as overloaded. On a small disk, a new leader has less log for a lagging follower, which
  then needs a snapshot sooner.
- **Tests.** `TestCheckpointedLogTakesLittleOfASmallDisk`, `TestLowDiskKeepsOneFreeLogFile` and `TestSharedLocksLeaveTheDiskReserveToDeletes`. Each fails without its part.
