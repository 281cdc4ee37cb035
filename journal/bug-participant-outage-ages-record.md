# The outage of a transaction's second group ages its idempotency record (open)

- **Found by** a model that tested idempotency records.
- **Symptom.** A transaction on two groups commits, and the group without its first key is down for longer than the retention plus 30 s. Every repeat times out,
  and the first one after the outage applies again.
- **Cause.** `crossGroupFilter` divides the transaction by the route cache, so a repeat prepares its other keys before it asks the anchor's group.
  That group is up, and expires the record.
- **Attempt, not kept.** The filter passed each transaction with a `Fingerprint` to the anchor's group, which answered a repeat from the record. The reproduction
  passed, but `TestFullTableOfIntentsMovesAndIsResolved` no longer filled its table. The change adds a log entry to every idempotent transaction on several groups,
  and helps only a client that repeats within the retention.
- **Not tried.** Asking the anchor's group for the record only once a prepare is slow.
- **Test.** `TestOutageOfAParticipantAgesNoIdempotencyRecord` is expected to fail.
