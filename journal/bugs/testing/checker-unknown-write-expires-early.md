# The checker's model let an unknown write expire a record early

- **Found by** a model that read the checker.
- **Symptom.** `History.Check` passed a history in which a hold with an unknown outcome visibly replaced another before that one's TTL had passed.
- **Cause.** An operation may find a record expired if it returns after the earliest expiry, and an unknown write never returns. The model
  forgot that such a write took effect after the expiry, so a read that had returned earlier could follow it.
- **Fix.** The state keeps the earliest time of the expiry, and refuses an operation that returned before it.
- **Test.** The cases "early expiry by an unknown ..." of `TestBothCheckersClassifyHistories`.
- **Cost.** The search distinguishes more states while operations overlap an expiry.
