# The quarantined tables of a damaged replica leave no space for its rebuild

- **Found by** a model tester of replication, on real processes.
- **Trigger.** A replica finds a damaged table, on a disk that is over half full.
- **Symptom.** With 340 MiB on a disk of 500 MiB, every snapshot failed for lack of space.
- **Cause.** Only an installed snapshot or a first checkpoint removes the quarantine, and both need its space. `spaceMonitor` erases nothing for an
  empty store, and `GetMaxStateSize` omits the quarantine.
- **Status.** Open. A possible fix: let the rule that erases old data after 30 s remove the quarantine too.
- **Test.** `TestDamagedReplicaIsRebuiltOnADiskThatIsOverHalfFull`, marked as expected to fail.
