# A stale declaration lost writes

- **Found by** a model that tested replacements.
- **Symptom.** C was down and demoted, and voter B went down. `node declare-lost B` failed, and B returned intact. Later A and C acknowledged writes
  without B. After A's disk was emptied, A and B elected a leader that lacked them. In other runs the group elected no leader, or changed no member.
- **Cause.** A kept the declaration, which ended only once the survivors were a quorum of the logged configuration. So A acted on the voters A and C,
  and B on A and B. C needed no declaration to vote for A.
- **Fix.** Open. A restart of A ends its declaration.
- **Test.** `TestOneDiskFaultAfterADeclaredVoterReturnsLosesNoWrite` is expected to fail.
