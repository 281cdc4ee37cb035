# Deterministic fault tests of whole clusters

## Problem

A handoff lasts about 10 ms. Faults on real processes rarely hit a given step of it, and cannot be repeated.

## Design

`internal/testing/faulttest` runs the production node, controller and client engine on `simworld`, with Pebble's
crashable in-memory file system. A model of the groups would be faster, but would miss bugs between packages; the one
bug below is of that kind. `internal/storage/ownership` has such a model for the transitions alone.

- `TestCrashAtEveryHandoffStep` kills the leader, or cuts the power of the whole group, of the source, the target or the
  catalog at each of 17 moments. A moment that is not reached fails the test.
- `TestRandomFaults` draws a subset of 19 faults per seed, changes routes before each fault, and drops, delays and
  duplicates calls. It fails unless its seeds together reach cancellations, moves back, snapshots and scheduler decisions.
- `TestOrdersUnderRandomFaults` applies the same faults to idempotency keys, chains, forgotten sessions and a catalog of
  five nodes. Its first version held a client's replies instead of dropping them. They then arrived before the refusal
  of the retry, so a client that resent in a new session went unnoticed; now 15 of 16 seeds catch that.
- After every event, an observer checks the order of the handoff phases that any replica has applied.

Limits: a power loss drops all unsynced writes, except in [one test](../bugs/testing/power-loss-never-partial.md). At most one disk of a group is lost at a time.

## Results (simulated)

Seeds 1 to 10,000 pass, with the fix below and the first version of the import (`handoff.md`): 12 million successful
operations, 91,145 finished and 773 cancelled handoffs, 5,770 scheduler decisions and 13,904 snapshots. That took 14
minutes on four cores. Seeds 10,001 to 12,400 pass with the present import.

At commit 3ebc500, with sparse imports and paced checkpoints, seeds 1 to 10,000 pass again, in processes of 50 seeds.
One process for all of them had grown to 123 GiB; see [Memory of many seeds](#memory-of-many-seeds).

- **Bug found**, in 25 of 4,500 seeds once replacements were among the faults: an idle group never wrote the commit
  index of the entry that removes a replica. After a power loss it restarted in the joint configuration and waited for
  the removed replica for good. The commit index is now synced, and the removal is reported only then
  (`TestIdleGroupRestartsAfterAReplacement`).
- **Delay found:** the target did not report its last import at once, so the catalog ended a 12 ms handoff after 450 ms.
- **Wrong guess:** that 16 random seeds would always include a cancellation and a scheduler decision. Unrelated timing
  changes broke that, so the seed now selects those two directly.

## Each guard, removed in turn

The last column lists some of the tests that failed; a test without a package is in `internal/testing/faulttest`.

| Guard | Removal | Caught by |
| --- | --- | --- |
| Ownership check at apply | `store.canApply` returns true | `TestWriteBehindTheFenceIsRedirected`, `TestCrashAtEveryHandoffStep`, `store.TestReleasedSpanIsNotServed` |
| Ownership check at read | no `CanServe` for gets; no `LimitScan` for scans | `TestReadHeldAcrossAMoveChecksOwnershipAgain`, `store.TestReleasedSpanIsNotServed` (each for both) |
| Quorum round before a read | no `ReadBarrier` | `TestDeposedSourceLeaderServesNoStaleRead`, `datapath.TestReadJoinsOnlyALaterRound` |
| Deduplication transfer | Acquire does not merge sessions | `TestRetryAcrossAMoveAppliesOnce`, `TestRandomFaults`, `store.TestRetryAcrossMovesAppliesOnce` |
| Idempotency record | it is never read | `TestOrdersUnderRandomFaults` |
| Floor of forgotten sessions | any birth is accepted; the client resends in a new session | `TestOrdersUnderRandomFaults` (for both) |
| Time transfer | Acquire keeps its log time | `TestExpiredKeyStaysExpiredUnderTheTargetsSlowerClock`, `store.TestLogTimeMovesWithTheSpan` |
| Revision transfer | Acquire keeps its revision | `TestCrashAtEveryHandoffStep`, `TestRandomFaults`, `store.TestStoreMatchesMap` |
| Import keeps newer keys | it overwrites them | `TestMoveEndsUnderWritesTenTimesAsFastAsItsCopy`, `store.TestImportSkipsBlindPutsEvenAfterTheyExpire` |
| Import skips covered keys | it stores its whole interval | `ownership.TestHandoffsSurviveAnyDeliveryOrder` only |
| Handoff ID at Release and Cancel | a lower ID passes | `TestLateCallsAreHarmlessAfterMovingBack`, `ownership.TestHandoffsSurviveAnyDeliveryOrder` |
| Outcome of Cancel | Release ignores it | `TestRandomFaults`, `ownership.TestHandoffsSurviveAnyDeliveryOrder` |
| Handoff ID at Acquire and Delete | any ID passes | `TestLateCallsAreHarmlessAfterMovingBack`, `ownership.TestHandoffsSurviveAnyDeliveryOrder` |
| Handoff ID at Import; at Prepare | any ID passes | `ownership.TestHandoffsSurviveAnyDeliveryOrder` only |
| Term fence of commands | the catalog ignores the command's term | `catalog.TestCommandOfAnotherTermHasNoEffect` only; the proposal's own term check hides it in a cluster |
| Term fence of evidence | the scheduler accepts other terms | `scheduler.TestOnlyFencedWindowsAreEvidence` only |
| Suspect rule: votes | a suspect votes for any log | `replication.TestRolledBackReplicasDoNotElectReplicaThatLacksWrite` |
| Suspect rule: votes and joining | it also joins without its peers' terms | `TestReplicaThatLostAWriteDoesNotElectALeaderWithoutIt` |
| fsync | the log does not sync | `TestAcknowledgedWriteSurvivesAFullPowerLoss`, `TestRandomFaults`, `wal.TestLogMatchesModelUnderCrashesAndErrors` |

## Removals that no test caught at first

| Removal | Why the tests passed | Caught now by |
| --- | --- | --- |
| All certificate verification | TLS offers no certificate to a server that names another issuer, so foreign credentials failed anyway | `security.TestMismatchedCredentialsAreRejected` |
| The workload counts every write as a state change | a loosened bound included that share | `workload.TestOnlyWritesThatChangeStateAreCounted` |
| A snapshot is installed before queued entries | no receiver had any | `replication.TestSnapshotIsInstalledAfterQueuedEntries` |
| A log batch keeps overwritten entries | no batch had both versions | `replication.TestQueuedEntriesAreOverwrittenBeforeTheyAreWritten` |
| Raft's storage errors are wrapped | no test made Raft read a compacted index | `raftadapter.TestStorageReturnsRaftErrorsUnwrapped` |

**Bug found** by `TestReplicaWithAThrottledDiskDoesNotLead`: lag was measured only in entries, so a follower whose syncs
took 150 ms accepted a leadership transfer and stayed leader, and writes took up to 750 ms (simulated). A transfer to a
named replica now requires a lag of under one tick. Such a replica can still win an election.

## Shared reads and the cold-read index

`shared_reads_test.go` runs with `--reads-share-writes`. Each cell is the number of 16 seeds that fail with the planted defect.

| Defect | `TestDeposedLeaderServesNoStaleSharedRead` | `TestLateAcknowledgementsConfirmNoLaterSharedRead` | `TestSharedReadsUnderRandomFaults` |
| --- | --- | --- | --- |
| The read runs when its entry is proposed | 16 | 3 | 4, and 3 more whose history search was stopped after 3 s |
| The read runs when its entry fails | 12 | 2 | 3 |
| The read joins an entry that is already proposed | 0 | 16 | 1 |

The existing tests of `internal/storage/store` catch a stale index of tables:

| The index is not invalidated after | Caught by |
| --- | --- |
| A checkpoint | `TestParallelWriteBackKeepsRecordsDeletionsAndExpiries`, `TestLargestOperations` and others |
| A checkpoint that deletes a span | `TestScansOfManyBlocksMatchArray`, `TestStoreMatchesMap`; both also fail if the index ignores range deletions |
| The installation of a snapshot | `TestStoreMatchesMap` |
| A sweep of expired keys | None. A sweep removes only records that already read as absent, and all four cases share one call |

## Memory of many seeds

A process grew by about 50 MB a seed. The first guess was a goroutine of a crashed node. But after the test there were no goroutines
and 1 MiB of heap; just before its end, 48 seeds held 1,511 MiB. `testing.T` keeps a cleanup function in its slice after running it,
a parent keeps its parallel subtests, and each seed's cleanup function referenced its cluster. With that reference dropped, 150 seeds
hold 1 MiB (measured). The product did not leak; `TestFinishedSeedIsGarbageCollected` checks both.

That was not enough: 1,500 seeds still exhausted 12 GiB, although nothing remained after a few collections. The runtime references a
used `sync.Pool` for two collections, a store embeds its pools, and the tests ran with `GOGC=400`. The likely mechanism is that each
collection counted a part of the previous garbage as live, and so set a higher goal than the one before. 200 seeds peak at 1.6 GiB
with `GOGC=200`, and at 0.8 GiB in 26% more time with the default, which the tests now use. At commit 958a75d, seeds 1 to 2,000
pass in one process, in 231 s on three cores, with a peak of 1.7 GiB (measured).

## Ports of local clusters

Tests that start real clusters in parallel sometimes lost a port between its selection and the node's bind.

| Option | Drawback |
| --- | --- |
| Retry when the error says "address already in use" (215b166) | Matches text, and covers only the first start: a new cluster can take the ports of a killed process |
| Pass listeners to the processes | A restart must bind again, or a killed node would still accept connections |
| A lock that the processes inherit | It is free while all of them are killed or stopped |
| A locked file that lists the user's cluster directories, whose manifests list the ports (chosen) | Other users' clusters, and programs with a fixed port in 20000 to 31999, are seen only while they listen |

## The one-hour run

`scenarios/chaos.yaml` for one hour on three groups, at commit edc3f47: 2,760 faults, 27,589 catalog
changes and 95 million checked operations (measured). **The check failed**, with 30 violations within
1.3 s: 27 keys outlived their TTL, and 3 expired early. Nothing else was violated.

One replica had been paused for 1.5 s while another was killed. It then read the frames that had waited
in its sockets, took their timestamps for its peers' clocks, and stamped entries about a second in the
past. A reading that falls by over 20 ms must now persist for two ticks
(`TestFramesDelayedByAPauseDoNotSetTheClockBack`). With that fix, at commit 6d63fbc, the same hour passed:
2,760 faults, 27,756 catalog versions and 94.8 million checked operations (measured).

After the redesign of imports and checkpoints, 25 minutes passed at commit bb79e8e: 1,149 faults and 39 million operations.

A second hour, at commit 3ebc500, passed its check too (622 faults, 19.6 million operations), but is no valid hour: the machine was
out of memory for 45 of its minutes, and 80% of the operations failed. The cluster recovered by itself.

The hour then passed twice more (measured). The second run overlapped with 600 other nodes on the same disk for half an hour.

| Commit | Faults | Checked operations | Catalog versions | Failed operations |
| --- | --- | --- | --- | --- |
| afe528d | 2,760 | 94.5 million | 27,171 | 2.3% |
| af70b29 | 2,760 | 94.4 million | 26,411 | 2.8% |

One change of code follows af70b29: the pace of compaction after deletions (a0572ae). With it, seeds 100,001 to 110,000 of
`TestRandomFaults` pass in one process, and 500 seeds each of the tests of orders and shared reads.

## A seed that did not reproduce its run

`TestSeedReproducesARun` failed once. Its own seed then passed 120 repetitions, but of seeds 1 to 200, each run twice on a
busy machine, 16 diverged. A log of every scheduled event put the first difference at a leader's truncation of its log. The
log is kept for a lagging follower up to half of the store's size, and that size was Pebble's `DiskSpaceUsage`, which includes
files that Pebble deletes on its own goroutine. With the size of the live tables, none of 250 seeds diverged.

Pebble's compactions also run on their own goroutines, and some simulated runs have one. No divergence was traced to them.
