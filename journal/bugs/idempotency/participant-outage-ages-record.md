# The outage of a transaction's second group aged its idempotency record

- **Found by** a model that tested idempotency records.
- **Symptom.** A transaction on two groups committed, and the group without its first key was down for longer than the retention plus 30 s. Every repeat timed out,
  and the first one after the outage applied again.
- **Cause.** `crossGroupFilter` divides the transaction by the route cache, so a repeat prepared its other keys before it asked the anchor's group.
  That group was up, and expired the record.
- **Attempt, not kept.** The filter passed each transaction with a `Fingerprint` to the anchor's group first. That adds a log round to every idempotent
  transaction on several groups, and `TestFullTableOfIntentsMovesAndIsResolved` no longer filled its table.
- **Fix.** If the prepares fail, or take 500 ms or half of the time left, the coordinator asks the anchor's group for the record. The request is a commit
  whose ID no group accepts, so the log has no new rule. Once the record is reported, the attempt sends no commit. An `IDEMPOTENT` `DEL`
  of over 128 keys had the same mistake, and now asks before it locks, which costs it one log round.
- **Rejected.** One rule would cover every outage: no record ages while any group is down. But one lost group would then make the records of all others grow
  without bound. So a participant's outage counts towards the retention, and a repeat within the retention needs only the first key's group.
- **Tests.** `TestOutageOfAParticipantAgesNoIdempotencyRecord`, `TestARepeatIsAnsweredWhileItsPrepareIsSlow`, `TestTheIdempotencyKeyIsLookedUpAfterARefusedPrepare`,
  `TestLargeDelete/repeat`.
- **Cost.** A timer for each idempotent transaction on several groups, and a log operation for one that is slow or refused. The refusal waits for that operation.
  A program that is built with release 0.1.0 keeps the bug.
