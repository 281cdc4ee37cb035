# The target of an aborted move kept the transactions that it had imported

- **Found by** a model that read the code, as a lead.
- **Symptom.** After the abort, the target refused the prepares of its own keys as overloaded. No resolver ends the intents of a span that the group does not own, so
  they stayed until that span moved there again. It was shown on the store, not on real processes.
- **Cause.** Over 20 MiB of transactions [travel in parts](../handoffs/stress-route-with-intents-cannot-move.md) between Release and Acquire. Abort removed nothing, because it
  normally never follows a Release. It does if a forced recovery has lost the Release, or the move.
- **Fix.** Abort removes the span's transactions. It needs no test of the cluster version: a prepared span has none unless its source has version 3, and the target's
  own version may lag until Acquire.
- **Other ends of the phase.** A later handoff of the same keys replaces the parts at its Acquire, or removes them at its Abort. A restore that deletes the span removes
  them. One that gives the group the span leaves them to its resolver.
- **Tests.** `TestAbortDiscardsImportedTransactions`, which fails without the fix, and `TestAbortAfterAcquireDiscardsNoTransaction`.
- **Cost.** Each Abort scans the group's watches and commit records, as each Acquire does.
