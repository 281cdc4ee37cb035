# Routes moved to a group whose leader was listed as down

- **Found by** a model tester, once, on real processes behind a proxy that cut some connections.
- **Symptom.** 0.8 s after the catalog had listed a leader as down, 14 routes moved to its group. Their Acquires took up to 2 s, and 256 inserts timed out.
- **Cause.** A group's health came only from its leader's report, which knows no fault of that leader.
- **Fix.** Such a group counts as degraded, so it is a target only if the healthy ones cannot carry the load.
- **Test.** `TestGroupWhoseLeaderIsListedAsDownIsADegradedTarget`. The partition was not repeated on real processes.
- **Cost.** None.
