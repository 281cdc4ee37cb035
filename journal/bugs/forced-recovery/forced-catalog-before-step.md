# A catalog that was force-recovered from before the upgrade had no guards

- **Found by** a model that tested the operator's tools.
- **Symptom.** At cluster version 3, the catalog was force-recovered from a copy of version 2, and lost a move. `group drain` of the target succeeded, and erased the only
  copy of the range.
- **Cause.** Only a state of version 3 records a recovery, which it recognizes by the gap between two terms. The version rose again within seconds, but the gap was gone.
- **Fix.** The step to version 3 records a recovery if its term shows that there has ever been one. The catalog then skips IDs, and holds route changes and drains.
- **Test.** `TestCatalogThatWasForcedBeforeTheUpgradeDrainsNoGroupThatIsAhead`. The case on real processes passes too.
- **Cost.** A catalog that was forced under release 0.1.0, however long ago, pays for a recovery at its upgrade: IDs and versions continue from large values, the first route
  change waits for every group and ends the readable history, an unfinished restore no longer counts as one, and backups state the shortest possible retention.
  Before the step, it [drains no group](drain-before-step-erases-range.md).
