# A get with `FlagLockHolder` returned a key that had been seen expired

- **Found by** a model that listed the costs in the journal, in [large-mget-waits-for-own-lock](../redis/large-mget-waits-for-own-lock.md).
- **Cause.** The store trusted the flag, and returned any expired record that it still had, also to a client without a lock.
- **Fix.** It returns a record that is expired at the log time only while a shared lock has seen it. Such a lock blocks all other reads, so none has seen the key expired.
- **Test.** `TestLockHolderReadsOnlyAKeyThatNobodyHasSeenExpired`.
- **Cost.** A large read whose lock a leader has ended makes another attempt, as it does when the record was dropped.
