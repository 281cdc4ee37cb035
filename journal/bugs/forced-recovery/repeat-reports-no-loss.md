# The repeat of an interrupted recovery reported no loss, and erased the true report

**Found by** a model that traced a flaky test, and shown on real processes.

**Symptom.** After a loss, the repeat of a killed `force-recover` printed `at risk: no range`, and the next one `needs no recovery`.

**Cause.** A survey waits a second for the missing replicas, but the others answer at its start. If the first recovery ended meanwhile, those
inventories still said forced. A second recovery began, found nothing, and replaced the result. Any later recovery replaced it too, whether
or not a command had printed it.

**Fix.** A survey starts again if a recovery has ended during it. A start also names the attempt that it replaces, so the catalog refuses it
if that attempt's end precedes it in the log. That field existed, for the attempts that the catalog resumes itself. From cluster version 5 the
result keeps the ranges of earlier recoveries, which the command prints as `earlier recovery`. The catalog cannot know that a report was read,
so they expire with its history.

**Wrong guess.** `TestForcedRecoveryOfTheCatalogAndASourceSurvivesKills` had been changed to accept `needs no recovery`, as the effect of a
late kill. It was this bug. The test again requires the lossy range, now also of a further run.

**Cost.** One more survey, of a second.

**Tests.** `TestConcurrentCommandsRunOneRecovery` and `TestLaterRecoveryKeepsTheLossesOfAnEarlierOne`.
