# A stale declaration lost writes

- **Found by** a model that tested replacements.
- **Symptom.** C was down and demoted, and voter B went down. `node declare-lost B` failed, and B returned intact. Later A and C acknowledged writes
  without B. After A's disk was emptied, A and B elected a leader that lacked them. In other runs the group elected no leader, or changed no member.
- **Cause.** A kept the declaration, which ended only once the survivors were a quorum of the logged configuration. So A acted on the voters A and C,
  and B on A and B. C needed no declaration to vote for A.
- **Fix.** A replica revokes its declaration when the declared member answers, or when a leader has none. A candidate whose declaration overrides
  its quorum gets only the votes of replicas whose declaration does too.
- **Test.** `TestOneDiskFaultAfterADeclaredVoterReturnsLosesNoWrite` is a seeded search: the declaration reaches any survivors, the declared node returns, and another
  disk is emptied or rolled back. It fails without the fix.
- **Cost.** The Raft requests of a replica with a declaration carry two flags, which release 0.1.0 ignores.
