# With a majority of unwritable logs, reads last only while the leader stays

- **Found by** a model that wrote the guarantees.
- **Symptom.** If the leader fails while the other logs cannot be written, the group serves no reads until there is space. Reads across
  groups that need shared locks fail even under the same leader.
- **Cause.** A linearizable read needs a leader that has committed an entry of its term, and an election needs stored votes. A lock is a log entry.
- **Status.** Open, because any fix gives up safety. A vote that is only in memory can be given again after a restart, which elects two leaders,
  and a lock that is only in memory is lost with its leader.
- **No other protocol avoids it.** Let leader L end, while follower A has stored a write and follower B has not. They cannot tell whether L had stored it.
  If it had, it may have acknowledged the write, so a read must return it. If it had not, L and B may later serve without A, and neither knows of the
  write, since B can store nothing and may restart. So a read must not return it. Only a read of a key on which the logs agree could be answered without a leader.
- **What narrows it.** The log's current file is allocated in advance and old ones are reused. Writes,
  [deletes](store-deletes-exhaust-disk-reserve.md) and [sweeps](handoff-import-fills-disk.md) stop short of the log's
  reserve, so it mostly takes another program that fills two disks of a group.
  The leader now [refuses writes then](followers-fill-their-disks.md), so the rest of that file is left for an election. On real processes,
  two followers with 0 bytes free then elected a leader and served a read; before that change they did not (one run each).
  The [ballast](failed-checkpoints-block-deletes.md) also returns space to the log when another program fills the disk.
- **Not built: votes and reads from memory.** Every start is suspect and takes a term above its peers', so a vote that is only in memory may well be safe here.
  It does not help: the argument above needs no vote. A leader that A and B elected in memory could serve the write that only A has stored. If all three then restart, and A stays down until
  it is declared lost or replaced, the write that a reader has seen is gone, although no majority has lost a stored byte.
- **Not built: a reserved allocation for the vote.** A vote alone serves no read. The new leader must also store an entry of its term on a majority,
  behind every entry that the other voter lacks, and no reserve bounds those.
- **Not built: reads without a leader while both logs are equal.** If their last entry has their current term, it is committed, and a round between the two could confirm each read.
  That covers the test, whose disks fill at one instant in an idle group. Under writes two disks fill at different entries, which is the case above. It would be a second protocol for reads, for a rare part of a double fault.
- **Test.** `TestUnwritableLogsElectNoLeaderForReads`, marked as expected to fail.
