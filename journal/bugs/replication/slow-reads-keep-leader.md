# A leader whose disk is slow only for reads does not hand over

- **Found by** a model tester of disk faults, on real processes.
- **Trigger.** A leader's disk is slow or stuck only for reads, and the data exceeds its memory.
- **Symptom.** At 40 disk reads a second, the leader had not changed after 40 s.
- **Cause.** `isStorageStalled` and the comparison of disks watch only the log's writes and the apply executor. All read workers wait for the disk,
  and cached keys wait behind them.
- **Status.** Open. A possible fix: track the age of the oldest pending read, and treat it like that of a log write.
- **Test.** `TestLeaderWhoseDiskIsSlowOnlyForReadsHandsOver`, marked as expected to fail. It delays the tasks of the read workers, because a simulated
  file cannot block. A fix that times single disk reads needs another fault.
