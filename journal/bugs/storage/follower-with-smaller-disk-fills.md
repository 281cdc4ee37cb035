# A single follower filled its disk, and stayed down although its live data fitted

- **Found by** the model that fixed [two small followers](followers-fill-their-disks.md), as a limit of that fix. The reproduction of
  [the manifest panic](stress-full-disk-manifest-panic.md) met it in 3 of 9 runs, with 102 MiB of live data on 1,500 MiB.
- **Symptom.** The follower had no space for a checkpoint, its log or a snapshot, until an operator emptied it.
- **Cause.** A leader admits writes by the disks of a quorum, and the third replica stored whatever it received. A catch-up runs at full speed,
  so overwritten values grew to ten times the live data. The deletes that would free a full follower are behind the writes that do not fit, and a snapshot is staged
  beside the old data.
- **Fix** (`replication/health.go` and `disk_space.go`).
  1. A follower ignores entries while its store delays deletes, and after 64 KiB on an exhausted disk. It does so only while its leader reports a healthy
     quorum of other voters with space. If all disks are low, each still gets the deletes.
  2. After 30 s without space and without a new entry, it erases its store and restarts, if that quorum has also committed beyond its log and the leader's
     state would fit. Replies to queries carry that size; a leader of release 0.1.0 sends none, so nothing is erased under it.
  3. A start removes staged tables before it checks the free space. An interrupted snapshot could otherwise prevent every start.
- **Why the erasure loses nothing.** A quorum without the follower has committed a later entry, so it holds every committed entry of the follower's log.
  The follower keeps its term and vote, and starts as incomplete, like a replica with a damaged store. No rule of voting or recovery changes.
- **Tried.** Ignoring every entry on an exhausted disk. `TestLeaderThatIsShortOfSpaceHandsOver` failed, because a replica of a quiet group was then down needlessly.
- **Rejected.** Erasing without the leader's size: if another program has filled the disk, that gains nothing and destroys a copy that `force-recover` could use.
- **Result.** On real processes with 1,500, 1,500 and 200 MiB, and with 450, 450 and 200, the small follower kept its data while the group's did not fit. It was a voter
  again 4 and 30 s after the deletes. The reproduction of the manifest panic passed 6 of 6 runs.
- **Tests.** `TestFollowerWithoutFreeSpaceStoresNoMoreValues`, `TestExhaustedFollowerStoresEntriesOnlyIfItsGroupNeedsThat`,
  `TestFullFollowerErasesOnlyAnObsoleteStateForOneThatFits`, `TestErasureUnderRandomFaultsLosesNoEntry`, `TestErasedStoreStartsEmptyAfterAPowerLoss`,
  `TestStartUsesTheSpaceOfAnInterruptedSnapshot`.
- **Cost.** A follower on a critical disk lags, and one on an exhausted disk is `down`, and may be replaced, before its last byte is used. An erased replica is an
  empty disk until it has caught up: if another disk is lost meanwhile, the group waits for its operator.
