# After a fencing error, an import fenced no earlier run

- **Found by** a model that tested the operator's tools, as a lead from the code.
- **Symptom.** After the clock had stepped back, a late put of one run overwrote a key of a finished run at the same path.
- **Cause.** A fenced run did not learn the epoch that it had to exceed, so it saved a random job for its successor. That one neither fenced the path's
  earlier runs, nor was fenced once the progress file was removed.
- **Fix.** The refusal carries the group's epoch, which the run saves. The job never changes.
- **Test.** `TestImportFencesEarlierRunsAfterAFencingError`.
- **Cost.** None; the result already had the field. Without a progress file the first epoch still comes from the clock, so a run whose groups have
  seen no put of the earlier one cannot notice a step back.
