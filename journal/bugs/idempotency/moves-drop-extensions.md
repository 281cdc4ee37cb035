# Many moves after one outage expired idempotency records

- **Found by** a model that tested clocks and outages.
- **Symptom.** After an outage, a drain of 400 routes made repeats apply twice, also for keys that never moved.
- **Cause.** Each acquired span added an extension to a list that lookups searched in full, so the list was limited to 256.
- **Fix.** Extensions have [disjoint spans](move-revives-expired-record.md) in key order, and no limit. Equal neighbours are joined, and a deletion
  removes those that contain no stored key.
- **Tests.** `TestRecordsSurviveManyMovesAfterAnOutage`, `TestRecordSurvivesAnyNumberOfSteps`.
- **Cost.** For one retention after an outage or a raised retention, a checkpoint holds the bounds of each acquired span and 18 bytes for each of its buckets.
