# Open: a DEL of over 128 keys is not atomic

- **Found by** a model that checked clients' histories.
- **Symptom.** Another client can see some of the keys deleted and others not. If a group is down, the reply is `UNKNOWN` and only
  the keys of the other groups are gone.
- **Cause.** Past the limit of a transaction, `DEL` and `UNLINK` delete each key by itself.
- **Tried.** The method of [large reads](bug-history-large-mget-not-atomic.md), on paper only. A write needs a commit record that
  lists its keys, and the log format limits that list to 128. With a shorter list, a leader would forget the record while intents
  remain, and those deletes would be lost.
- **Test.** `TestLargeDeleteIsAtomic`, an expected failure.
