# A blocked log stopped handoffs and the shutdown

- **Found by** a model that tested faults reported for other systems.
- **Symptom.** A leader whose stderr was full kept leading, and keys that moved to its group were unreadable.
- **Cause.** Executors wrote log lines synchronously.
- **Fix.** `logoutput.Writer` queues up to 4 MiB, and then drops lines and logs their count. A write waits for its line
  until the oldest queued line is 50 ms old, so a crash loses nothing while the output keeps up.
- **Test.** `TestProcessOutlivesTheReaderOfItsLog/blocked`, `TestBlockedOutputDelaysOnceAndDropsTheExcess`.
- **Cost.** Lines past the queue are lost, audit lines too.
