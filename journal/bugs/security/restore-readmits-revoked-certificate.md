# A restored cluster accepted revoked certificates and removed built-in users

- **Found by** a model tester that followed the manual as an operator.
- **Symptom.** After `cert revoke` of a leaked `admin.pem`, `user remove write`, a backup and a restore into a cluster with the same authority, both files wrote again.
- **Cause.** Revocations and the records of built-in users are catalog state, and no backup had any.
- **Fix.** The manifest has the *restrictions*: the revoked serial numbers, and each field in which a built-in user differs from its default. They come from the status, which the backup role may read.
  An archive stores them after each change. A restore applies the newest that it finds, and waits until the servers enforce them, before it records its run or writes a key. A standby applies each new object, and a promotion the last.
  A failure to do so stops a restore and a promotion, but not the standby's changes of keys.
- **Options.** The whole table would give the hashes of all passwords to the backup role, and a named user that a restore omits is refused anyway. The restrictions *of the restored time* would undo the revocation that
  follows an attack, which is when `restore --at` is used. Copying the built-in users as they are would restore one that the new cluster's operator has removed.
- **Cost.** One more call in a backup, one a second in an archive, and one more listing in each round of a standby. A restore makes one catalog commit for each restriction. The field is omitted while it is empty, so the hashes of earlier manifests hold.
- **Limit.** A backup cannot know of a revocation after its end. Those of release 0.3.0 and before have none.
- **Tests.** `TestRestoredClusterHasTheRevocationsAndBuiltInUsersOfItsBackup`, `TestRestoresAndStandbysHaveTheLastRevocations`, `TestRestrictionsRestoreNoUserAndRaiseNoRole`.
