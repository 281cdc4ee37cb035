# A large DEL applied twice after a failed commit, a late retry and an outage

- **Found by** a model that read the code behind [large-del-repeat-needs-two-groups](large-del-repeat-needs-two-groups.md), and shown twice on real processes.
- **Symptom.** With a retention of 1 minute, an `IDEMPOTENT` `DEL` of 6,001 keys with a first key of 4,000 bytes failed at its commit. A retry applied at second 55.
  The first key's group was down from second 102 to 158. A repeat then deleted a later write, after 47 s of the retention. Without the failed call it got `UNKNOWN`.
- **Cause.** The record under the first key counted from the failed call, and had expired before the outage could extend it. The result at the anchor expired during the outage.
- **Fix.** The commit applies only while that record is at most 20 s old. A record outlives its retention by 30 s, so it then covers the commit's retention too.
  A later commit states the highest age, for which the anchor returns a recorded result or refuses. The log has no new rule.
- **Rejected on paper.** A copy of the result under the first key is missing if the gateway stops after the commit. A second record before the commit ages
  in the same way, and two records that expire alternately could refuse a retrying client for ever.
- **Test.** `TestLargeDelete/old-record`.
- **Cost.** If such a `DEL` fails between its record and its commit, a retry over 20 s later gets `UNKNOWN` and changes nothing, until the record has expired. Before, it ran.
  A `DEL` whose first key is its anchor is not affected.
