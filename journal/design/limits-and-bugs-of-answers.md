# Limits and bugs: losses, duplicates and wrong answers

## Problem

The documents and the journal of release 0.3.0 had 52 cases of a loss, a duplicate or a wrong answer. Only four were on its list of known issues. The others were called limits or costs.

Each now has one of three verdicts. A case is a **limit** only if it is a bound of the design, or if two histories look alike, no answer is true in both, and no more evidence can be had.
It is a **bug** if it breaks a promise otherwise. The verdicts come from reading the code, the tests and the journal; only the linked entries report runs.

Three stated limits gave a duplicate that Valkey does not, or a stale read, at the first attempt on real processes. Two of those are fixed.

## Lost data, or two owners

| Case | Verdict | Why |
| --- | --- | --- |
| A restored catalog issues a route version again | Fixed | [restored-catalog-reissues-route-version](../bugs/forced-recovery/restored-catalog-reissues-route-version.md) |
| It issues a group ID again | Limit: a bound | A majority of disks is rolled back. No answer is wrong, and the recovery names the ranges that it loses (`TestRecoveryOfTwoGroupsWithOneIDLosesOnlyWhatItNames`) |
| An old configuration elects a leader | Fixed for storage groups | [restarted-quorum-waits-only-a-second](../bugs/replication/restarted-quorum-waits-only-a-second.md) and [declared-voter-elects-old-copy](../bugs/replication/declared-voter-elects-old-copy.md). A limit for the catalog, which has no witness and must survive the same inputs after a restart |
| A majority is rolled back, two processes share a directory, or one lies | Limit: a bound | The fault model |
| A lost group serves after a forced recovery | Fixed | `TestLostGroupServesNothingWithoutTheCatalog` |
| `--group-count` is too low | Limit: no evidence | No running process knows of the group: [backup-omits-unlisted-group](../bugs/forced-recovery/backup-omits-unlisted-group.md) |
| A lost group is taken back | Limit: no evidence | Every record of its declaration was forced away |
| A forced recovery keeps a part of a transaction | Limit: a bound | The other part is on the lost disks, and the command names its ranges |
| Keys expire 15 minutes early after a reboot | Fixed | [short-reboot-expires-early](../bugs/time/short-reboot-expires-early.md). It remains with an explicit option, and outside Linux, which is the only tested system |
| A group without the catalog has a wrong time | Fixed | The same entry. A second remains, as the precision of an anchor |
| A diverged replica serves, or two outvote the third | Limit: a bound | A replica with valid checksums and wrong data lies: [scrub-majority-of-wrong-replicas](../bugs/storage/scrub-majority-of-wrong-replicas.md) |
| An outvoted replica forgets the vote on a full disk | Fixed | [full-disk-forgets-scrub-vote](../bugs/storage/full-disk-forgets-scrub-vote.md). Pages that a backup has read before the vote belong to the previous row |
| An unwritable voter forgets a peer's move | **Open bug** | `unwritable-voter-forgets-holder` |
| The command forces another cluster's catalog | Fixed | [force-catalog-of-other-cluster](../bugs/forced-recovery/force-catalog-of-other-cluster.md) |
| A late put of an earlier import wins | Fixed for forced catalogs | [import-epoch-follows-cluster-time](../bugs/backup/import-epoch-follows-cluster-time.md). Imports from another host and path are independent writers, which is a bound |
| A resumed run recreates deleted keys | A bug for an import, since fixed | [resumed-import-recreates-deleted-key](../bugs/backup/resumed-import-recreates-deleted-key.md). A bound for a restore, which requires that no application has used the cluster |
| A client closes without reading, and later commands do not run | Limit: no answer fits both | None was acknowledged, and a client that has resent closes alike: [closed-client-loses-commands](../bugs/redis/closed-client-loses-commands.md) |

## Duplicates

| Case | Verdict | Why |
| --- | --- | --- |
| A starved gateway, a pause in the resend, a pause in the first attempt, a pipeline that the detector ignores, or a proxy that delays the close hides a resend (five cases) | Gone | The detector was removed, and the gateway ends a call before its timeout: [resend-recognition-fails-other-calls](../bugs/redis/resend-recognition-fails-other-calls.md). The README lists where that fails |
| A pause of the network restarts a pipeline's time limit | **Open bug** | [backlog-restarts-within-pipeline](../bugs/redis/backlog-restarts-within-pipeline.md): Valkey gets no resend |
| The first 40 KiB of a timed-out attempt run | Limit: no answer fits both | The client may have closed without a resend. Valkey runs them too |
| A client resends after a lost reply | Limit: no answer fits both | It may be a new call |
| A shutdown cuts a paused pipeline, or input that still flows after 7 s (two cases) | Fixed where the library permits an abort | [sigterm-close-causes-resend](../bugs/redis/sigterm-close-causes-resend.md). The rest is a bound: a shutdown must end, and Valkey closes at once |
| A client that reads nothing for 90 s is closed, and resends | Fixed | [paused-client-resends](../bugs/redis/paused-client-resends.md). The closes at the limits of memory, connections and idle time are bounds |
| `--timeout` is near or above the client's | Limit: a bound | It is not the default, and the protocol does not carry the client's timeout |
| A repeat without a time comes after the retention | Limit: no answer fits both | It has the bytes of a new write, and meets the same state |
| An overloaded repeat renews nothing | Fixed | [overloaded-repeat-renews-nothing](../bugs/idempotency/overloaded-repeat-renews-nothing.md). The 1,000 renewals a second are a bound |
| A clock steps back after a first attempt from before version 4 | Limit: no answer fits both | `TestRepeatAfterAnUpgradeAndAClockStepBackEqualsAValidRetry` |
| A restore forgets a time that was ahead | **Open bug,** narrowed | [restore-omits-future-time](../bugs/idempotency/restore-omits-future-time.md) |
| The repeat of a large `DEL` needs the anchor's group | Limit: no evidence | Only if the gateway stopped before the copy of the result. Only that group then knows the outcome, and nothing applies twice: [first-attempt-time](first-attempt-time.md#a-large-del-with-a-long-first-key) |

## Wrong answers

| Case | Verdict | Why |
| --- | --- | --- |
| A transaction of redis-py or ioredis applies without its script (two cases) | Fixed | [transaction-applies-without-loaded-script](../bugs/redis/transaction-applies-without-loaded-script.md) |
| A second signal or a kill drops a `WATCH` | Limit: no answer fits both | The library's new connection equals one that never watched |
| A pipeline is ordered only for each key | Limit: a bound | Its keys are on independent groups |
| An unknown write applies later | Limit: a bound | That is the meaning of the reply |
| A scan or a mirror shows a part of a transaction | Limit: a bound | Neither is a snapshot |
| Keys expire late after a hypervisor's pause, or a step back | Limit: no answer fits both | [paused-machines-expire-late](../bugs/time/paused-machines-expire-late.md). Log time never returns, so that no expired key does |
| A transaction's TTLs last longer on a lagging group | Limit: a bound | Its keys have one expiry time, which must not be early: [txn-lagging-anchor-expires-early](../bugs/time/txn-lagging-anchor-expires-early.md) |
| A lock holder reads an expired value | Fixed | [lock-holder-reads-expired-key](../bugs/transactions/lock-holder-reads-expired-key.md) |
| A reused idempotency key gets the old result | Limit: no answer fits both | It equals a repeat. The retention is a lower bound |
| Scripts and feeds order groups only within their clocks' difference | Limit: a bound | No commit waits for the uncertainty of the clocks |
| A feed that begins during a loan has a gap | Fixed in version 5 | `TestFeedThatBeginsDuringALoanHasEachWriteAtItsCommitStamp`. Before, the reader got an error |
| A failed script keeps its other writes | Limit: a bound | The semantics of Redis |
| The last bit of trigonometric results differs, and `EVALSHA` finds more scripts | Limit: a bound | Valkey's bit depends on its C library: [lua-unusual-numerals-differ](../bugs/scripts/lua-unusual-numerals-differ.md). A script that is found is the one that its digest names |
| `EXEC` returns null after a failed `WATCH` | **Open bug** | `clients-failed-watch-fails-next-exec` |
| `EXEC` returns null after an evicted watch | Limit: a bound | The table's size. Nothing applies |
| `--check` approximates unknown writes | **Open bug** | [check-approximates-unknown-writes](../bugs/testing/check-approximates-unknown-writes.md) |
| `--check` has blind spots | A bug for an order without seats, since fixed | [check-passes-order-without-seats](../bugs/testing/check-passes-order-without-seats.md). The sample and the window of operations bound its memory, and what exceeds its other bounds is `incomplete` |
