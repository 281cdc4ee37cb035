# Answered repeats kept an idempotency record without end

- **Found by** a model that read the code of [the renewals](../../design/first-attempt-time.md#a-write-without-a-time), and confirmed in the simulation.
- **Cause.** Every lookup renewed the record that it found, and each large `DEL` begins with one. So a `DEL` that was repeated once in each retention never became
  a new write, as the manual says it does, and one with other arguments was refused for as long as it was retried. The lookup of a slow transaction did the same.
- **A second case.** A `DEL` with a long first key had failed after its claim, and its first repeat came just after the retention. That repeat renewed the claim, and
  the anchor's group then refused the commit for the claim's age. Each later repeat did both again, so the command never ran.
- **Fix.** Only a lookup without a fingerprint renews, and a large `DEL` sends one only after its lookups have timed out. That removes its timer and the second
  deadline of its lookups. The renewal of a claim states the claim's age, and has no effect beyond the retention.
- **Rejected.** Renewing the claim after the commit: a crash in between leaves a result that outlives its claim.
- **Cost.** An answered repeat no longer writes a second copy of its record.
- **Tests.** `TestBulkDelete/answered_repeats` and `TestBulkDelete/long_first_key,_old_claim` fail without the fix. `TestRepeatsThatTimeOutKeepTheirRecords` covers the renewals that remain.
