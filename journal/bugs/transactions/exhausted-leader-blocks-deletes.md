# A leader without space for its checkpoint refused deletes that its followers could reclaim

- **Found by** a model that tested low disks, as a lead. Another reproduced it on real processes.
- **Symptom.** Another program filled all three disks. The leader had 12 MiB free, and its checkpoint failed. The followers had 50 MiB. Deletes stayed `overloaded`.
- **Cause.** A leader hands over only to a less impaired replica, and all low disks count as equally impaired.
- **Fix.** A leader whose disk is exhausted and delays deletes hands over if a quorum of other voters is healthy, and has neither condition. The same run then had no failed delete.
- **Test.** `TestLeaderThatCannotDeleteHandsOverOnlyIfAQuorumCan`, which fails without the fix.
- **Cost.** One leadership transfer.
- **What remains.** If two of three checkpoints do not fit, no quorum can reclaim a delete, so deletes wait until an operator frees space. A test on real processes reached that state in one run.
  That is the open bug [failed-checkpoints-block-deletes](../storage/failed-checkpoints-block-deletes.md).
