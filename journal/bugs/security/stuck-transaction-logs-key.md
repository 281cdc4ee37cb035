# The warning about a stuck transaction held a user's key

- **Found by** a model that compared the documents.
- **Symptom.** docs/security.md promises logs without keys, and the resolver logged the key of an operation that failed.
- **Cause.** The key was there to find the unavailable group.
- **Fix.** It logs the transaction's ID; the error describes the group.
- **Test.** `TestWarningHoldsNoKey`.
- **Cost.** None.
