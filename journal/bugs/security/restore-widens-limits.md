# A restore widened limits that were set on the new cluster

- **Found by** a model tester of access control, on real processes.
- **Symptom.** A built-in user with the prefix `a:only` at 10 operations/s had the backup's `a` and `b` at 5,000/s afterwards.
- **Cause.** Only the role was compared. Any other limit of the backup replaced that of the cluster.
- **Fix.** The lower rate and connection count, and the intersection of the prefixes, apply. No list of prefixes is empty, so disjoint ones fail the command, after its other changes.
  Removing that user would be exact, but a standby would keep the removal for good. A standby lifts the primary's former limits first, and then compares.
- **Test.** `TestRestrictionsWidenNoLimitOfTheNewCluster`.
- **Cost.** A resumed restore keeps a limit that the archived cluster has lifted since its first run.
