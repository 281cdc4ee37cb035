# Skips were lost when the catalog's leader changed

- **Found by** the check of the promises, and reproduced by a model that tested sales.
- **Symptom.** Sixteen routes overloaded their group in turn, each 120 ms before a transfer of the leadership. Eleven to fifteen had no skip.
- **Cause.** All skips waited for up to 500 ms to be folded, and ended with the term. A proposal that failed lost its skips too.
- **Fix.** A skip is proposed in the round that decides it; only its repeats wait. The skips of a failed proposal are proposed again.
  A leader whose term has ended writes the rest to its process's log.
- **Rejected.** Committing the waiting skips before a transfer: it would not cover a crash, a shutdown or a partition.
- **What cannot be fixed.** A leader that crashes between a round and its commit has stored nothing of that round, neither changes nor skips.
  Such a round has had no effect, like one that never ran. A crash also loses up to half a second of a logged skip's repeat count.
- **Tests.** `TestSkipIsNotHeldBehindTheRepeatsOfAnother`, `TestAbandonedSkipsAreReturnedAgain`; `TestRepeatsOfASkipAreFolded` keeps the rate.
- **Cost.** New skips take commits from the limit of 20 a second.
- **Open** (`catalog-crash-loses-uncommitted-skips`). `TestSkipSurvivesACrashOfTheCatalogsLeader` expects the loss. A skip must be decided before it
  is stored, and a crash can fall between the two. The other replicas then have the same disks and messages as if no round had run, and a new
  leader may not use the old term's evidence. Counting only committed skips as skips would rename the loss.
