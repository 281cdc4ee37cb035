# In a superseded move, the first source's outage aged its idempotency records

- **Found by** a model that tested idempotency records. The fix of [source-outage-expires-records](bug-source-outage-expires-records.md) was incomplete.
- **Symptom.** The source of a move was down for longer than the retention, and a second move superseded the first. Clients read keys that the second source had.
  The first repeat that got an answer applied again.
- **Cause.** Each fetch counted as a step of the whole move, so the move never appeared to stall.
- **Fix.** Only a chunk is a step. The chunks stop at the first key that needs the group that is down.
- **Tests.** `TestFetchesFromASecondSourceAgeNoRecord`. `TestIdempotencyRecordsMatchModel` now imports empty chunks, so that records still end during its moves.
- **Cost.** While fetches succeed but no chunk arrives, the span's records do not expire.
- **Still open.** The time in which the second source sends chunks of what it had imported still ages the first source's records. A record has a margin of 30 s,
  so this needs a longer copy during the outage. `TestChunksFromASecondSourceAgeNoRecord` is expected to fail. Aging only imported keys would fix it, but was not
  written: every long move would prolong records beyond the documented bound, and each chunk would add an extension.
