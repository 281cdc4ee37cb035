# Transactions on storage nodes

## Problem

A checkout holds several seats and writes an order. With single-key operations that took 161 lines of commit protocol and a
recovery job, against 16 lines of Lua on Valkey, and crashes of the application still left seats sold for unconfirmed orders.
The keys of a sale are exactly those that the scheduler cuts and moves, so atomicity must not depend on where they are, and a
move must not wait for a transaction. [coordinator.md](coordinator.md) covers the client's side, and
[transaction-checking.md](transaction-checking.md) the checker.

## Protocol

| Option | Verdict |
| --- | --- |
| Key groups that are never cut, like Redis hash tags | Not built. A tag for an event disables splitting, and a tag for a row forbids an order across rows. With 200,000 seats in 20 pieces, only 0.03% of uniform four-seat holds cross a cut (derived), so tags would gain almost nothing |
| Parallel commit: lock all keys in one round | Not built. It saves a round, but locks the contended seats, and recovery must ask every participant |
| **One entry on one group; otherwise two phases in which one group commits without locks** | Chosen |

The starting design was checked with an exhaustive model (two keys, two groups, two attempts, two moves, lost and repeated
messages; 134,287 states). What was built differs from it in the first two points below, so **the model does not cover it**.
The seeded fault suite does.

### A cut through a commit is a logged result

In the design, a group refused a commit whose keys it did not all own, like a redirect. An earlier transmission might have
applied, so the coordinator had to send Resolve before it regrouped, and every commit needed an ID.

Now the anchor's owner deduplicates first, and then records `not_owned` as the result of that sequence. The answer holds for
every transmission, also after the keys have come together again. A commit on one group needs no ID, and every message is an
ordinary operation that the client engine and the gateways carry unchanged. The price is one log round when a cut is new to the client.

The result lists steps and carries no routes. Preparing those keys gets the usual redirects, which update the client.

### How Resolve prevents a late commit

| Option | Verdict |
| --- | --- |
| The ID is the commit's session and sequence, which Resolve consumes (the design) | Does not fit: the engine assigns a sequence when it sends, and a new one after each refusal, but the prepares need the ID first |
| A deadline in the ID; Resolve waits until log time passes it | Needs no state at all. Not built: groups' times may differ by a minute, which would either refuse every commit or hold locks for that minute |
| **A set of aborted IDs, with a floor for their births** | Chosen. Only abandoned transactions enter it. It has 16,384 IDs, and the oldest of more raises the floor |

**Wrong guess:** Resolve first answered "retry" for a birth in the future, because evicting such an ID would raise the floor
above every current transaction. A review showed the cost: after a restart under wrong clocks, a key could stay locked for a
day. Such IDs are now remembered and never evicted, and may fill half of the set.

### Locks

- **Waiting.** In the design, a transaction that meets a lock aborts. Now one without locks waits like a single write, and between
  two with locks the older waits. A retry keeps its birth, so it gains priority.
- **Wrong guess:** a transaction's only prepare holds no lock, so it can safely queue instead of aborting (`HoldsNoLock`).
  With 256 callers on 3 of 16 keys that gave 22 to 135 transactions/s and timeouts, against 600/s without it (shared
  machine): commits that hold locks queued behind those prepares. Only the reservations of scripts use it now.
- **Shared locks.** An `MGET` across groups may need locks, and exclusive ones would serialize the readers of a hot key. Gets pass a
  shared lock until its key is due to expire: otherwise they could see it absent, and then see the state before a transaction that saw it.
- **The queue at the leader** is not replicated. Without it, each Finish would resend every waiter through the log, and
  overlapping readers would starve a write. A prepare that must not wait gets a flag that makes the log answer `conflict`, because a
  final status that is not logged could contradict an earlier transmission.

### One expiry

Each group has its own log time. An absolute expiry from the client's estimate of the cluster time is too early by however long
its last response was delayed, which would shorten a lease. So a relative TTL stays relative in the intent, and the Finish
carries the commit's log time. Expiry itself is still an event of each group.

### Moves

Intents and commit records travel whole in the release record, so they lock and answer from Acquire, even against a put that needs no
fetch. A fetch covers one span, and the pieces of one split share a generation. So a commit relies on a fetch only for its anchor's
span; a key that another importing span lacks is `not_owned`, and its prepare fetches it.

**Wrong guess:** the limits of a table also bound a release record. A fault test gathered the intents of three full tables in one
route by moves and merges, while their anchor's group was down. The next release record had 50 MB, no log entry could hold it, and
the released span was lost for good. A source now rejects the Release of a span with over 20 MiB of transactions.

### Abandoned transactions

A leader reaches other groups through a client engine of its own, which it creates at first use. That reuses routing, redirects and
failover, but the first resolution needs the catalog. A route in the intent would remove that dependency; it was not built,
because coordinators know no routes. Ages are counted in polls of the replica's own table, so they depend on no clock.

### Backups

The plan was to save intents and commit records, and to decide them at restore. All that is known once the pins are described, so
the backup decides them, and stores committed intents as ordinary records. The format and the restore did not change.

### Cluster version

Transactions belong to version 2, and the upgrade from version 1 stops every process. So no node can meet an opcode that it lacks,
and there is no gate. An increment in a version 1 entry still ignores its expiry.

## Guards

Each row was removed from the code in turn, and the test failed.

| Removed | Test |
| --- | --- |
| Intents are installed at Acquire; a blind put checks locks | `TestIntentLocksItsKeyFromAcquire` |
| Only the span's intents move | `TestOnlyTheIntentsAndCommitRecordsOfTheSpanMove` |
| `not_owned` is recorded in the session | `TestRefusalOfACutTransactionHoldsForAllAttempts` |
| Commit records never expire | `TestCommitRecordOutlivesSessionsMovesAndRestarts` |
| Resolve aborts the ID; aborted IDs move | `TestResolvePreventsALaterCommitAfterMovesAndRestarts` |
| Their floor moves | `TestEvictedAbortStillCannotCommitAfterAMove` |
| A birth in the future is aborted too | `TestAbortOfABirthInTheFutureOutlastsIt` |
| A resent commit gets its stored result, whatever became of its record | `TestResentCommitGetsItsResultAfterItsRecordIsForgotten` |
| Every key must be owned | `TestCommitChecksTheOwnershipOfEveryKey` |
| Every key must be fetched | `TestCommitFetchesEveryKeyOfAnImportingSpan`, `TestCommitWhoseAnchorIsImportedFetchesItsOtherKeys` |
| A fetch counts only for its span | `TestFetchOfOneSpanSaysNothingAboutAnother` |
| TTLs count from the commit | `TestAllKeysOfATransactionGetOneExpiry` |
| A locked key is not seen expired | `TestSharedLockAdmitsReadsUntilItsKeyIsDue` |
| Scans stop at a lock | `TestIntentIsInvisibleUntilItsFinish` |
| A full table refuses | `TestFullTableRefusesNewWorkAndKeepsTheOld` |
| Cleanups are not shed | `TestCleanupsPassAdmissionAndAFullDisk` |
| The idempotency record precedes a failed prepare; only outcomes are recorded | `TestOnlyOutcomesAreStoredUnderAnIdempotencyKey` |
| New prepares queue behind waiters | `TestReadersDoNotStarveAWaitingWrite` |
| A backup takes exactly the owner's committed intents | `TestBackupDecidesIntentsInEveryPhaseOfAMove` |

## Cost for single keys

The target was 2%. Four alternating runs on a quiet host could not resolve that (measured, the commit before and after):

| | Before | After |
| --- | --- | --- |
| Puts/s | 765,000 to 845,000; median 790,000 | 642,000 to 791,000; median 759,000 |
| Gets/s | 2,064,000 to 2,437,000; median 2,213,000 | 1,800,000 to 2,224,000; median 2,152,000 |

So instructions were counted with Cachegrind, from a frame of 128 operations to its results at the leader. That leaves out the log,
the network and TLS, whose cost did not change.

| Instructions an operation | Before | First version | Final |
| --- | --- | --- | --- |
| Put | 2,693 | 2,839 (+5.4%) | 2,787 (+3.5%) |
| Get | 1,995 | 2,093 (+4.9%) | 2,034 (+2.0%) |
| Increment | 3,310 | 3,480 (+5.1%) | 3,407 (+2.9%) |

**Wrong guess:** the cost would be the one branch for "no intents". Most of it was functions that the compiler no longer inlined, and a
variant of `Decode` that skipped validation for steps. The timed runs are of the first version.

## Speed

Measured on a 32-core EPYC virtual machine that ran nothing else, with one core a node, TLS, one shared disk and the scheduler paused.
The two scenarios of `scenarios/transactions/` ran at the same time on separate cores, for 10 s. Three alternating runs of each commit are
listed in their order; in the third, the processors waited for the host for 18% (604a6fa) and 41% (78a5af3) of the time that they ran.

| | Target | 604a6fa, the first version | 78a5af3 |
| --- | --- | --- | --- |
| `holds.yaml` offered at 100,000/s: holds served a second | 100,000 | 68,000; 76,000; 71,000 | 83,000; 77,000; 61,000 |
| Closed loop on seats that never repeat, 2,048 in flight, 3 s | 100,000 | 104,000; 79,000; 72,000 | 99,000; 86,000; 72,000 |
| `orders.yaml` at 40,000/s: clean seconds of 10. None failed | 10 | 3; 10; 6 | 10; 10; 0 |
| Its p99 in ms | 50 | 127; 21; 167 | 20; 25; 217 |
| Median latency in ms at 100/s: a hold | one round | 1.8; 2.0; 1.9 | 1.6; 1.8; 2.4 |
| The same for an order | two rounds | 2.7; 3.1; 2.8 | 2.6; 2.9; 3.8 |

**The target for holds is missed**, and no second at 100,000/s was clean. The two commits do not differ beyond the noise.

A hold writes four values of 128 bytes under cold keys, so the target amounts to 400,000 conditional puts of such keys a second. In the store alone
(`BenchmarkHoldAsTransaction`, shared machine, two runs) a hold took 9.5 and 10.0 µs, and the same four puts without atomicity 8.4 and 9.1 µs.
So the protocol adds about a tenth, and the rest is the price of the keys. A profile of a saturated leader (shared machine, no TLS) agrees:

| Part | Share of the core |
| --- | --- |
| Looking up the records in the cache and the tables | 12% |
| Inserting new keys into the cache | 12% |
| Writing the cache back | 14% |
| System calls, for the network and the log | 20% |
| The copy that etcd/raft makes of each proposal | 9% |
| Decoding, at the dispatch and again when the entry applies | 5% |

| Tried | Result |
| --- | --- |
| Decoding and prefetching the steps of eight holds together, because four lookups do not hide the latency of memory | Kept. The time in the tables' filter summary fell from 13% to 5% of the store's profile. A hold took 9.8 to 10.8 µs against 10.6 to 11.9 (shared machine, three pairs) |
| Decoding validated steps without validation | Removed (70203fe has it): it cost every single-key operation about 20 instructions |
| No preload of an entry's records, which repeats lookups once the seats are in tables | Not kept. A hold took 6.4 to 10.7 µs in the store, median 9.7, against 8.9 to 12.8, median 11.0 (shared machine, six runs each, tables in the page cache). That would not reach the target, and gets would wait for the disk reads of a cold entry |
| Admitting transactions in runs, as single operations are | Removed: a run held only two holds, and one with a sampled hold was decoded twice |

Not tried: avoiding Raft's copy, which needs a change of the library, and storing the equal values of one transaction once.
