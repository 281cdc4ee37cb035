# The shared locks of repeated reads fill a low disk (open)

- **Found by** a model that tested the fix of [the large DEL](bug-large-del-exhausts-low-disk.md).
- **Symptom.** Three disks of 200 MiB refuse writes at 33 MiB free. One client deletes single keys, while three repeat an `MGET` of 8,000
  keys that include them. Within seconds 0 to 1 MiB is free and checkpoints fail. The group then refuses writes and deletes, also after the
  readers stop. Single reads work, and no loss of data was seen.
- **Cause.** Each shared lock logs a prepare and a finish, and a low disk admits them at any rate. The log allocates a sixth file of 16 MiB,
  and keeps the file that it truncates for reuse. The store grows by about as much, so the next checkpoint does not fit, and deletes wait for it.
- **Tried.** Neither attempt is in the code, because each costs availability of reads and prevents no outage.
  1. Shed shared locks and watches while `DelaysDeletes` is true, and send no finishes after an attempt that was shed. Both runs filled the
     disks. In the monitored one the new file existed after a second. The disk is measured only every 500 ms.
  2. In addition, start a checkpoint on a low disk once the log since the last one exceeds a sixteenth of the free space. All three runs
     still allocated that file, and fell to 0 to 4 MiB. Truncation always leaves 64 MiB of log.
- **Not tried.** Let a low disk retain less log and delete its free log files, or add a whole log file to the reserve; either together with
  the first attempt. Refusing all shared locks on a low disk would break the promise that reads continue.
- **Test.** `TestSharedLocksLeaveTheDiskReserveToDeletes` is an expected failure. It shows that plain and bulk shared locks of both roles are
  admitted while deletes are not. It does not fill a disk, so a fix must also be checked on real processes.
