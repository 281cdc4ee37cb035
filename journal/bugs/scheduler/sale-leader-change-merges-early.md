# After a change of the catalog's leader, a sale's cuts merged 31 s into a lull

- **Found by** the check of the promises, and reproduced by a model that tested sales.
- **Symptom.** Merges began 31 s into a lull, each logged as "the load has been low for 5m0s".
- **Cause.** A new leader counted the quiet time from the route's last change, which a long sale leaves minutes behind.
- **Fix.** From cluster version 3, a plan lists the routes with load whose record is older than 15 s, and the catalog stores the time.
  A new leader counts from 30 s after that record or the last change. The record can only delay a merge; it causes no change.
- **Rejected.** Observing all five minutes in one term: with a leader change every few minutes, nothing would ever merge. Letting
  the groups report their quiet time: that is evidence from outside the term.
- **Test.** `TestCutsOutlastALullInWhichTheCatalogLeaderChanges`.
- **Cost.** A loaded cluster commits this once in 15 s for each set of routes, at most twice a second. Route records have one more field.
  After a leader change, a merge can come 30 s late. Load during an outage of the catalog is still unknown to it.
