# The quarantined tables of a damaged replica leave no space for its rebuild

- **Found by** a model tester of replication, on real processes.
- **Trigger.** A replica finds a damaged table, on a disk that is over half full.
- **Symptom.** With 340 MiB on a disk of 500 MiB, every snapshot failed for lack of space.
- **Cause.** Only an installed snapshot or a first checkpoint removes the quarantine, and both need its space. `spaceMonitor` erases nothing for an
  empty store, and `GetMaxStateSize` omits the quarantine.
- **Fix.** The engine removes the quarantine as soon as a snapshot does not fit above the reserves, or a snapshot or checkpoint fails for lack of space.
  A leader is then supplying the state, and its completion would remove the quarantine anyway.
- **Rejected.** The rule that erases old data. It waits 30 s, and needs a healthy majority without this replica, which a group with a second node down never has.
- **Cost.** If the sender is lost during that copy, and the third replica too, the damaged tables are not there for a manual salvage.
- **What remains.** `store/outvoted` takes space in the same way. It may be the only right copy, so only an operator removes it.
- **Test.** `TestDamagedReplicaIsRebuiltOnADiskThatIsOverHalfFull`. The run above now ends with a rebuilt replica (measured).
