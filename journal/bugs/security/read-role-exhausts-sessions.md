# The read role could displace the sessions of writers

- **Found by** a model that read the transaction code.
- **Symptom.** With 100,000 sessions of readers, a group forgot those of writers, whose retries then failed.
- **Cause.** Shared locks, watches and read-only commits go through the log, where every batch opened a session.
- **Fix.** From cluster version 3 they open none. A repeat of each is harmless: an intent is stored once for its ID, a
  late one is ended by the leader, and the commit stores nothing.
- **Test.** `TestReadRoleOpensNoSession`.
- **Cost.** None.
