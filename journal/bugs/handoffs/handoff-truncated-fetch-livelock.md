# Bug: handoff-truncated-fetch-livelock

- **Found by:** a model that tested handoffs.
- **Symptom:** A transaction on large values never applied during a move.
- **Cause:** Each truncated fetch requested the records on the disk again.
- **Fix:** They are left out.
- **Test:** `TestTruncatedFetchesMakeProgressWithAnEmptyCache`.
- **Cost:** A disk lookup for each uncached key of a fetch.
