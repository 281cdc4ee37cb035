# A backup omitted the retention bound of an abandoned restore

- **Found by** a model that tested restores on real processes.
- **Symptom.** After `restore --abandon`, a backup and its restore, a repeat with `WithFirstAttempt` applied again.
- **Cause.** The abandon passed its bound to the groups only, and a backup takes the catalog's.
- **Fix.** It passes the bound to the catalog too.
- **Test.** `TestAbandonBoundsRecentFirstAttemptsAndLaterBackups`.
- **Cost.** Every later backup of that cluster states a retention of one second.
