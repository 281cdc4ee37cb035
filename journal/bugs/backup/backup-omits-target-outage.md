# A backup during a stalled move lost live idempotency records

- **Found by** a model that tested idempotency records. It followed the fix of [move-revives-expired-record](../idempotency/move-revives-expired-record.md).
- **Symptom.** The target of a move was down for longer than the retention, and a backup ran before the move ended. Every repeat applied again in the
  restored cluster, although the original cluster still had the records.
- **Cause.** Only the target knows the effective expiry of a moving record, but the source exported its own. No pin counted a stall that had not ended.
- **Fix.** A pin adds the current stall to its extensions. The owner's pin describes those of each span that it has not imported, and the backup passes them to
  the reads of all older copies.
- **Rejected.** Extending at the source alone needs no new field. It would revive a record that the target has ended, which can hide a newer one.
- **Tests.** `TestBackupHoldsIdempotencyRecordsOfAStalledMove`. `TestIdempotencyRecordsMatchModel` reads pins every 50 steps, and requires each record within
  its retention and no replaced one.
- **Cost.** One field each in `PinnedSpan` and `ReadPinRequest`. Log entries and backup files are unchanged.
