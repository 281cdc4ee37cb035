# A diverged replica serves until the scrub reaches it, and two wrong replicas outvote a correct one

- **Found by** a model that reviewed the scrub's design. Only tests that change replicas outside the log have shown it.
- **Cause.** A replica diverges only through a defect or damaged memory: its checksums are valid, and it has no sign of being wrong.
- **Fixed: the last correct copy was erased.** An outvoted replica now writes a checkpoint, and its files stay in `store/outvoted` after the rebuild.
  On real processes, a value was changed in the tables of two replicas, with valid checksums. The third was rebuilt, and the group served the wrong
  value. [A forced recovery from the kept files](../../../docs/operate/recovery.md#an-outvoted-replica) returned the right one, and a write from just before the vote.
- **Cost.** The node holds a second copy of its data until an operator removes it. A replica whose checkpoints fail is not rebuilt until one succeeds.
  Only the first copy is kept, because a repeated divergence would otherwise fill the disk.
- **Rejected.** Waiting for an operator before the rebuild. The replica would keep all later writes too, but in the common case, one wrong replica,
  its group would have only two that can lead for as long as nobody answers.
- **A limit: the group serves the wrong data.** No fix exists within the fault model, in which no process lies.
  - Two replicas with the same wrong record and a correct third are indistinguishable from two correct ones and a wrong third. The
    log that could decide has been truncated.
  - To serve no wrong answer before a comparison, each read and each write's result would have to be compared between
    replicas. That is Byzantine replication, and it still fails if a defect acts alike on two of them.
  - A digest that is kept up to date at each write would tell which replica's files have changed since. It does not help if the defect
    precedes the digest, and a blind put would have to read the former record. It was not built.
- **Related fixes.** A pass now [ends under ascending writes](store-scrub-stalls-at-ascending-keys.md), so the window is bounded.
- **Tests.** `TestOutvotedReplicaKeepsItsDataBeyondTheRebuild`, `TestOnlyTheFirstOutvotedFilesAreKept`.
  `TestTwoReplicasWithTheSameWrongDataOutvoteTheThird` shows the limit.
