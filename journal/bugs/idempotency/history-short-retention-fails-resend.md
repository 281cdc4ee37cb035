# With a short retention, a leader's crash failed idempotent writes

- **Found by** a model that checked recorded histories, in the [fix of delayed repeats](../clients/client-paused-gateway-duplicate.md).
- **Symptom.** With a retention of 10 s, an idempotent write that was in flight at a leader's crash ended with `ErrResultExpired` and an unknown outcome. It had not
  applied, and a plain write beside it succeeded.
- **Cause.** The new leader refused the session as older than a forgotten record. The client could not tell that from a forgotten session, in which its unanswered
  attempt may have applied, so it could not start a new one.
- **Fix.** The group records that refusal in the session, like any result, and marks it. So every attempt with that sequence gets it, after restarts and moves too,
  and the client sends the write again in a new session. It does so only within 15 s of the submission: a repeat without `WithFirstAttempt` that has waited
  longer may have outlasted its record.
- **Rejected.** A mark without the record: an earlier attempt states a lower age, and could still pass the test. Records that live for a session's whole minute:
  that multiplies the space which a short retention is meant to save.
- **Tests.** `TestIdempotentWriteOfAnOldSessionSurvivesALostAttempt`, `TestFinalRefusalHoldsForAnEarlierAttemptWithALowerAge`,
  `TestRepeatThatOutlastsItsRecordGetsNoNewSession`.
- **Cost.** A stored result for each such refusal. A client or gateway of an earlier release ignores the mark, and still reports the unknown outcome.
