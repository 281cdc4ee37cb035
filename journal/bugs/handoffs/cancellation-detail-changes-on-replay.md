# An old cancellation replayed with another text

- **Found by** a model that compared the state machines with those of release 0.1.0.
- **Symptom.** By the code, catalog replicas of the two releases stored different details for one cancelled handoff. The routes were equal.
- **Cause.** A correction of that text did not wait for cluster version 3, although the decision log is replicated state.
- **Fix.** Below that version, the entry stores the released text.
- **Test.** `TestCancellationKeepsItsDetailBeforeClusterVersion3`.
- **Cost.** None.
