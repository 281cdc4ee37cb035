# A restored catalog issued a route version again

- **Found by** reading what identifies a handoff, after [replica IDs](restored-catalog-reissues-replica-id.md) had become unique: its span and generation, but not its target.
- **Symptom** (simulated). Version 2 moves a range from group 1 to group 2, which takes a write. All of the catalog's disks are restored from copies of version 1.
  While the groups are down, a new version 2 moves that range to group 3. Group 1 still has its released copy, and answers the Release as a repeat. Groups 2 and 3 both serve the range,
  and a new client reads the value from before the write. `node force-recover catalog` finds no need for a recovery.
- **Frequency** (simulated). In 400 random histories of such a restore with route changes, none gave a wrong value. In 19, keys stayed unavailable while the recovery counted as unneeded.
- **Cause.** The only evidence of the restore is a group's route version above the catalog's. Every new version destroys some of it.
- **Scope.** A rollback of a majority of disks is outside the fault model. But the groups' logs contradict the catalog, so this history does not look like a permitted one, and is no limit.
- **Fix.** Groups follow one [lineage of versions](../../design/catalog-lineage.md).
- **Two groups with one ID** give no wrong answer in the eight histories that were tried (simulated). Their replica IDs show the restore, the recovery refuses while both run, and it names the ranges of the stopped one as lost.
  It cannot keep both, so if both store keys, one's remain only in its directories.
- **Tests.** `TestRestoredCatalogGivesNoRangeASecondOwner`, `TestCatalogDetectsRestoreAfterLaterVersionsAndRestart`, `TestCatalogThatIsForcedFromOneCopyLosesNoKey`, `TestRecoveryOfTwoGroupsWithOneIDLosesOnlyWhatItNames`.
