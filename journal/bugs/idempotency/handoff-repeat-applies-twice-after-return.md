# A repeat applied twice after its route had returned to a group

- **Found by** a model that tested handoffs.
- **Symptom.** A route left a group, returned within one checkpoint, and moved on during its import. A repeat, under a
  second after its write, then applied again.
- **Cause.** The group's disk still had an expired idempotency record of the deleted copy. A fetch returned it, and so
  did not ask the origin, which had the live one.
- **Fix.** A fetch asks the origin for an idempotency record that has expired, as for an absent one.
- **Test.** `TestFetchIgnoresAnExpiredRecordOfADeletedCopy`.
- **Cost.** None.
