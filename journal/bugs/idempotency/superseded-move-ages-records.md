# In a superseded move, the first source's outage aged its idempotency records

- **Found by** a model that tested idempotency records. The fix of [source-outage-expires-records](source-outage-expires-records.md) was incomplete.
- **Symptom.** The source of a move was down for longer than the retention, and a second move superseded the first. Clients read keys that the second source had.
  The first repeat that got an answer applied again.
- **Cause.** Each import counted as a step of the whole move, although the second source answers for what it has imported without the first.
- **First fix, incomplete.** A fetch is no step. The time in which the second source sent its own chunks still aged the records.
- **Fix.** A source that has an origin marks its chunks. The target then asks for the span's size every 2 s, which every origin must answer, and removes the mark
  while that succeeds. A marked chunk is no step. No replicated state is added.
- **Rejected.** Aging only imported keys, or none until the move ends, is a simpler rule. But every long move would prolong its records beyond the documented
  bound, and each write would search more buckets. Refusing chunks while an origin is down would stop scans that need nothing from it.
- **Tests.** `TestOutageOfAFirstSourceAgesNoIdempotencyRecord`, which also requires the expiry without an outage, and `TestFetchesFromASecondSourceAgeNoRecord`.
  `TestIdempotencyRecordsMatchModel` has such outages.
- **Cost.** One request in 2 s for each piece of a superseded move. While an origin is down, the span's records do not expire. The first 4 s of its outage, and of
  each new leader of the target, can still count.
