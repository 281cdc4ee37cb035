# Concurrent large MGETs of absent keys failed

- **Found by** a model that tested the fix for [large reads](history-large-mget-not-atomic.md), which caused it.
- **Symptom.** Without any writer, two thirds of the `MGET`s of 32 connections, of 10,000 absent keys each, got `overloaded`.
- **Cause.** An absent key has no revision, so each was locked. A gateway has room for one such read at a time.
- **Fix.** Each replica remembers its last 16,384 to 32,768 deletes and writes with an expiry, outside the replicated state. A get
  can ask for that with an absent key (`wire.Absence`). Two such answers of one replica show that the key has not existed in
  between, so it needs no lock. After a change of leader or routes, or from a node of release 0.1.0, the key is locked as before.
- **Tried.** On paper: waiting for room beyond the timeout, and dropping the locks under load, which would have made atomicity
  depend on the load.
- **Test.** `TestLargeRead/absent_keys` and `TestAbsenceContinuesOnlyIfTheKeyCannotHaveExisted`.
- **Cost.** A map insert for each delete or write with an expiry, and up to about 1 MiB for each replica.
