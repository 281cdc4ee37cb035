# Pipelined repeats each waited half a second for their lookup

- **Found by** a model that tested transactions, in the [fix of a participant's outage](participant-outage-ages-record.md).
- **Symptom.** A client resent a pipeline of idempotent transactions while the group of their second keys was down. Of ten, only five were ever answered, and all
  applied again after the retention. A pipeline of 40 took 20 s, and its last write applied long after the client had left.
- **Cause.** Each lookup of a record waited 500 ms or half of the time left, and transactions that share a key run one at a time. The waits used up the one deadline
  of a short pipeline. In a long one, each was short enough to count as a busy cluster.
- **Fix.** A lookup does not wait while the prepares of a repeat that was answered from its record are still unanswered.
- **Rejected.** No wait at all, or none for a fixed time after a record was found: both add a log operation on the anchor, often a hot key, on a healthy cluster.
- **Test.** `TestOnlyTheFirstRepeatOfAnOutageDelaysItsLookup`.
- **Cost.** While such a repeat exists, every idempotent transaction of its coordinator on several groups makes a lookup.
