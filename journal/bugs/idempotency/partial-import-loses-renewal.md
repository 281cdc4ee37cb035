# A partial import hid the renewal of an idempotency record

- **Found by** a model that added one step to `TestIdempotencyRecordsMatchModel`: a move imports only the first record of a key. The first case below had been
  noted from the code. The second was new, and failed 1 of 40 seeds.
- **Symptom.** A repeat without a time applied again, 50 s after its record had been [renewed](../../design/first-attempt-time.md#a-write-without-a-time) for two minutes.
- **Cause.** A renewal leaves the older copies, which sort first, and a chunk can end within a key. One of them then stood for the record until the rest of the key arrived.

| Case | Fix |
| --- | --- |
| A group imports the older copy, passes the span on, and answers a fetch with that copy | For a key that it has not wholly imported, it also asks its origin, and the later expiry wins. If the origin's answer is truncated, it leaves out the records that this lacks |
| The source had fetched the record in an earlier move. The target imports that copy, and so fetches none | A renewal also renews the fetched copy |
| A backup during a move has the source's fetched copy and the target's renewed one, under one storage key. A restore kept whichever came first, and a later move then met the second case. A review found this, from a comment that no live record changes | A restore keeps the copy that lives longer, also among placeholders. Merging in the backup would need one stream for all groups of a span |
| A group has imported both copies when its source is forced back before the renewal. It fetches the old one, and a later move meets the second case. The repeat applied again after 40 s, although the renewal was stored throughout (simulated) | An export puts the longest-lived copy under each request key, as a fetch does. That holds whatever has supplied the old copy, and changes no log entry |

| Rejected | Why |
| --- | --- |
| Delete the older copies | The fetch takes an absent request key in the cache for a deleted span, and an import would bring a deleted copy back without a tombstone |
| Import no fetched copy | After a forced recovery it can be the only one |
| Let no superseded move age its records | Every ID of such a span would outlive its retention by the length of the move |

- **Cost.** In a superseded move, a repeat on a key that the source has not imported needs the origin too, as a new idempotent write does. Its record does not age
  while the origin is down. A renewal reads one more key. An export looks up each fetched copy in it. Other operations pay nothing.
- **Wrong guess.** A second failing seed looked like a third case. There the step had imported the whole key, whose records then rightly aged during an outage of the origin.
- **Tests.** `TestRenewalSurvivesASupersededMove`, `TestRenewalSurvivesAPartialImport`, `TestRenewalSurvivesARestore` and `TestRenewalSurvivesAFetchFromAForcedSource` fail without their fixes.
