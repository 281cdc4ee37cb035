# Bug: txn-readers-starve-writer

- **Found by:** a model that tested transactions.
- **Symptom:** A write of 32 keys timed out beside snapshots.
- **Cause:** It waited for one key while readers locked the others again.
- **Fix:** A waiting transaction claims all its keys at the leader. A later prepare waits or yields by its age. This order affects
  no result. `TestContendedLocksCauseNoDeadlockOrStarvation` was written later, and found [a cycle](txn-claim-waits-for-shared-lock.md).
- **Test:** `TestOverlappingLocksDoNotStarveATransactionOnSeveralKeys`.
- **Cost:** More prepares yield under contention; not measured.
