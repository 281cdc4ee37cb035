# A large transaction never committed on a slow machine

- **Found by** a run of `TestTransactions/gateway/2/limits` on an overloaded machine. A model repeated it with the race detector, on one core beside six busy loops.
- **Symptom.** A transaction of 4 MiB on two groups timed out after 60 s, where the same one on one group took under 5 s.
- **Cause.** Leaders abort a transaction whose commit comes over 500 ms after its first lock. Every attempt took that long, and the next had no more time.
- **Fix.** After an abort, the prepares carry a cluster time before which no leader resolves them: twice the aborted attempt's duration ahead, up to the deadline
  or 30 s. The intent stores it, so neither a move nor a new leader prolongs it. It affects only when a leader asks the anchor, and so no outcome.
- **Rejected.** Renewals, as for a bulk transaction, would queue behind the large commit on a slow link. A delay by the size of the intents misses a large
  commit with small prepares.
- **Tests.** `TestTransactionCommitsAlthoughEveryAttemptIsSlow`, `TestLocksOfASlowAttemptEndAfterACrash`, `TestResolveTimeDelaysAResolveWithinItsLimit`.
- **Cost.** If a client dies during such an attempt, its locks stay until that time. It needs cluster version 3. The read role gets no more time, because it could
  delay writes with it.

## Open: `slow-attempt-keeps-locks`

That cost is a bug: a closed connection, or renewals on a connection of their own, would tell a dead client from a slow one. Neither was built.
`TestLocksOfASlowAttemptEndAsSoonAsOthers` is expected to fail.
