# The move of an unrelated route made a large MGET return half of an MSET

- **Found by** a model that tested the clients.
- **Symptom.** Of 15,000 keys, all absent but two, those two had different versions in 1 to 3% of the replies while routes moved.
- **Cause.** A change of ownership ends every `wire.Absence` of its group. All absent keys then counted as changed, which was
  [too many to lock](redis-mget-beyond-locks-not-atomic.md), and the read returned its first results.
- **Fix.** That of the other bug: the read locks the keys, or reads them again, and returns nothing unverified.
- **Tests.** `TestLargeRead/too_many_changes_at_once` and `/no_instant`.
- **Cost.** None beyond that fix.
