# Bug: txn-lagging-anchor-expires-early

- **Found by:** a model that tested the cluster's time, as a lead. A simulated cluster confirmed it; it was not shown on real processes.
- **Symptom:** With an anchor whose group lagged by 20 s, a hold of 10 s was acknowledged, and its key on another group was absent at once.
- **Cause:** All TTLs of a transaction counted from the anchor's log time.
- **Fix:** They count from the latest of that and the times of the prepares, which the commit already carried.
- **Test:** `TestLaggingAnchorShortensNoTimeToLive`.
- **Cost:** The keys on a lagging group last longer by its lag, until its time is corrected. Applies from cluster version 3.
