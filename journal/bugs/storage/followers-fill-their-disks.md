# A leader with more space filled both followers' disks, and the group never wrote again

- **Found by** the model that fixed [deletes on a low disk](store-deletes-exhaust-disk-reserve.md), as a limit of that fix. Another confirmed it.
- **Symptom.** On real processes with disks of 400, 400 and 1,200 MiB, puts ran both small disks to 0 bytes. No delete succeeded afterwards.
- **Cause.** Only the leader's disk decided about admission, and the leadership moves to the replica that has space.
- **Fix.** Each Raft frame says whether its sender's disk is low, delays deletes or is exhausted. A leader acts on each as on its own disk if every
  majority has such a follower. Earlier builds ignore the three flags. The same run then refused puts with 72 MiB free, and deletes made room. So did runs
  with 400, 700 and 1,500 MiB, and with two million small keys.
- **Rejected.** Refusing writes for any one low follower: another program on one machine could then stop the group.
- **Tests.** `TestWritesAreRefusedUnlessAQuorumHasDiskSpace`, `TestDeletesWaitForTheReclaimersOfAQuorum`.
- **Cost.** Writes stop at two low disks instead of three, and at one while another replica has no vote, as during its restart.
- **What remains.** A move's size is compared only with the disk of the target's leader, so its import can pause for the followers.
  [A single small follower](follower-with-smaller-disk-fills.md) needed another fix.
