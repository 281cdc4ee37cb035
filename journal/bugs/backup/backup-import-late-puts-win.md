# Late puts of an interrupted import overwrote the finished one

- **Found by** a model that tested backups.
- **Symptom.** After a network outage and Ctrl-C, the resumed import finished. Then 39 to 64 keys got the values of
  earlier lines.
- **Cause.** The kernel retransmitted the puts that the first process had left in its socket, and their session was
  still valid.
- **Fix.** Puts carry a fencing token, as those of a restore do. The job is derived from the host and the location of
  the progress file, and is stored there with the epoch before the first put. A run that starts again after the file was
  removed thus fences the earlier ones too. A lock refuses a second process while the first exists.
- **Other attempts.** Discarding the socket's data at exit was dropped on paper: a gateway or a node may already hold
  the puts.
- **Test.** `TestLatePutOfAnInterruptedImportIsRefused`.
- **Cost.** A group remembers the latest 1,024 imports, 18 kB at most, and sends them with each move. Resuming needs
  cluster version 3. An import with another progress file is another job, and fences nothing.
- **Since.** The original reproduction, one file with a long and then a short line for each key, now ends before its interruption. With the long lines in the interrupted run, and the
  short ones in a second run from the same path, none of 10,000 keys had the earlier value (measured).
