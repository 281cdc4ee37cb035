# A large DEL that had not applied kept its idempotency key

**Fixed in 0.3.0.** Such a failure is `UNKNOWN`, and a repeat runs at any time within the retention; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that checked recorded histories, as a lead.
- **Symptom.** After `ERR not applied`, the `IDEMPOTENT` ID of a `DEL` of over 128 keys could be refused with other arguments.
- **Cause.** The record of the arguments was a write of its own before the commit, which could still fail.
- **Fix.** If the first key is the anchor, the commit stores the only record. That also saves a log round.
- **What remains.** A first key that is [too long for an anchor](clients-large-del-repeat-after-outage.md) may be in another group than the commit, so its
  record still precedes that. No key changes, and a repeat with the same arguments runs [within 20 s](large-del-record-expires-first.md), or once the record has expired.
- **Attempt, not kept.** The gateway only looked that record up before the commit, and stored it afterwards. The expected failure passed. But a gateway that stopped between
  the two left no record, and the ID of a command that had applied then ran with other arguments. That is worse.
  [Making the first key the anchor](large-del-repeat-needs-two-groups.md) failed too.
- **Tests.** `TestLargeDelete/refused`, and the expected failure `TestLargeDelete/long-refused`.
- **Cost.** None.
