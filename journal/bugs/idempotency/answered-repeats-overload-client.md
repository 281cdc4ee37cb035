# Answered repeats filled a client's memory limit

- **Found by** a model that tested idempotency keys, in the [fix of pipelined repeats](pipelined-repeats-wait-for-lookups.md).
- **Symptom.** Eight goroutines repeated 3,000 transactions of 100 KB while the group of their second keys was down. After 2,500, the client refused all
  transactions as overloaded for 3.7 s, also those on healthy groups.
- **Cause.** A repeat that its record has answered keeps its prepares until their deadline. Without the lookup's delay, nothing limited their number.
- **Fix.** While such a repeat exists, the lookup precedes the prepares, so the later repeats send none.
- **Tests.** `TestOnlyTheFirstRepeatOfAnOutageDelaysItsLookup`, `TestANewTransactionFollowsItsLookupDuringAnOutage`, `TestALookupThatUsesTheTimeoutEndsItsTransaction`.
- **Cost.** Meanwhile, a new idempotent transaction on several groups takes one more log round.
