# The outage of a move's source aged its idempotency records

- **Found by** a model that tested clocks and outages.
- **Symptom.** The source of a move was down for longer than the retention. The first repeat that got an answer applied again.
- **Cause.** The target's log time ran on without a step, and expired records that no client could reach.
- **Fix.** During a move, the records of a span [age only at its imports](move-revives-expired-record.md), and not by a gap of over 15 s between two.
- **Failed attempt.** The first version covered only the source's records. The model test showed that a record which the target writes for a key that it has
  not imported needs the same, because its repeat also waits for the source.
- **Test.** `TestIdempotencyRecordsMatchModel`.
