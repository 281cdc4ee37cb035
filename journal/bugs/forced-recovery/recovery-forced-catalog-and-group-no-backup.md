# A backup is stale or fails after the catalog and a group have lost the same move
- **Found by** a model that tested forced recoveries.
- **Symptom.** If the forced group was the source, the backup succeeded with its old copy, although the target had later writes. If it was the target, the backup fails with `no route contains the keys`.
- **Cause.** A capture omits groups without routes unless some key has no owner. The forced source owned every key again, so the target was never pinned. With a forced target, no group owns the range.
- **Fix (source).** If the terms show forced recoveries of the catalog and of a pinned group, `checkOmittedGroups` requires a pin of every listed group. The backup then fails on the overlap. The higher generation is not preferred, because the source accepts writes again: either copy can lack acknowledged ones.
- **Cost.** Terms never fall, so such a cluster needs its empty groups for every later backup, and repeats one attempt if it has any. A listed group that was erased makes the backup fail.
- **Open (target).** No backup can succeed safely. The lost entries may also have created a group and moved the range there. While that group is down, every running process has the same state in both histories, so taking the range as empty would omit acknowledged writes of an intact group. `TestBackupFailsIfALostMoveHasContinuedToANewGroupThatIsDown` runs that history.
- **Open (the source serves old values).** A forced group [waits for the catalog](forced-source-serves-old-copy.md), which here confirms the old route.
- **Tried, and undone.** The catalog confirmed no forced group until every listed group had reported, and none had a route version that it lacked. That ended the stale read of the expected failure `TestReadAfterTheCatalogAndTheSourceHaveLostAMove`. But the source then served none of its keys, for ever, while no backup succeeds, so its unmoved keys could not be saved. It also served nothing while an empty group was down. `TestForcedSourceServesUnmovedKeysUnderAForcedCatalog` failed in both cases.
- **Tried in a model only.** Groups could report the spans of their lost versions, and the catalog withhold those from the source, whose existing repair then deletes them.
  A variant of `TestNoRepairUndoesAMoveThatTheCatalogHasLost` rolled the source back too. If targets report every acquired span, the source deletes the only complete copy
  during an import. If they report only imported spans, no last copy is lost, but both groups serve a span that was still importing. The model assumed that every report
  precedes the source's confirmation. A later one would delete writes that the source has acknowledged since.
- **Not tried.** The source could repeat the Release instead, and so keep its copy. That needs new fields in the report and the directive, and a bounded wait for all
  reports before the confirmation. It still misses a target that is down.
- **Tests.** `TestBackupFailsIfTheCatalogAndTheSourceHaveLostAMove`, `TestBackupSucceedsIfTheCatalogAndAGroupHaveLostNoMove`, and the expected failure `TestBackupAfterTheCatalogAndTheTargetHaveLostAMove`.
- **Closed by** the [recovery from the groups' logs](../../design/forced-recovery.md). The forced group serves nothing until a plan has given the range one owner, and backups then succeed
  (`TestBackupAfterTheCatalogAndTheSourceHaveLostAMove`, `TestBackupAfterTheCatalogAndTheTargetHaveLostAMove`).
