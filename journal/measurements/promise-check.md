# An independent check of the guarantees

## Problem

The fault tests and `workload run --check` share one checker and the assumptions of the code's authors.
A model that wrote none of the code listed the promises ([docs/guarantees.md](../../docs/reference/guarantees.md)),
read the safety-critical packages, and checked real clusters with a program of its own. That program is
not in this repository. It uses only the `client` package, the command line and the Redis gateway.

## What was run

Three groups and a spare, 128 MiB a node, 100 s of faults a run. About 90 workers use timeouts from
3 ms to 3 s, so that many outcomes are "not applied" or unknown. Splits, moves and merges run without
pause, also at 4 KiB keys of 0x00 and 0xff.

Faults strike storage and catalog nodes, mostly leaders, one at a time: SIGKILL, SIGTERM, SIGSTOP,
isolation, an emptied directory, an old copy of a directory after one replica was made to lag, flipped
bytes in logs, tables and manifests, all processes killed (also with one disk emptied), the catalog
down, a full tmpfs under one or all replicas of a group, and a replacement during which a member is killed.

| Keys | Check |
| --- | --- |
| Registers with unique values | The order of revisions agrees with real time; a compare-and-swap directly follows its revision; no value of a "not applied" write is ever read |
| Counters shared by Go and Redis clients | Results are distinct and in real-time order; each gap has its own earlier increment of unknown outcome |
| Counters with idempotency keys, each sent twice or more by any client | Equal results, and an exact total |
| Keys written once | Acknowledged ones are in every later scan; "not applied" ones are absent at the end |
| Keys that are created, deleted and expire | Revisions increase; a key seen absent stays absent |
| Values up to 1 MiB with the longest expiry | Each write returns the previous value |
| Routes and decisions | Every version read covers each key once and reads the same later; evidence has its decision's term |

The program fails when it should (measured, 8 to 25 s of faults each):

| Deliberate defect | Violations reported |
| --- | --- |
| All three disks of a group rolled back | 670 stale results, 25 repeated revisions or counter values |
| One unrefused attempt counts as "not applied" | 2,271 such writes visible |
| Sessions record the wrong sequence | 1 write applied twice, 1 "not applied" write visible |
| Acquire ignores the source's revision | 21,048 results out of order |
| Reads skip the quorum round | At first none: busy clients leave a paused leader before it resumes. With an idle client whose reads wait at the paused node, 4,361 |

## Found

Five runs found no lost write and no wrong answer: 173 faults, 573 route commands and 2.6 million
recorded operations, of which 104,000 had an unknown outcome (measured). A sixth run, with an artificial
capacity limit to cause shedding and automatic splits, also passed: 42 faults, 683 decisions. Both kinds of run passed
again after the fixes below, at commit 6cacd6e: 75 faults.

These defects were found and fixed:

| Defect | Found by | Fix | Test |
| --- | --- | --- | --- |
| An empty node that registered under a silent member's name at another address got that member's replica ID. If the member was only cut off, the group could have **two leaders** | Reading; reproduced in simulation | The catalog refuses that node | `TestEmptyNodeWithTheNameOfAMemberFormsNoSecondMajority` |
| A storage node that started on a full disk panicked in Pebble; no data was lost | Real cluster, 2 of the first 2 runs | The start fails with a clear error | `TestOpenRefusesADiskWithoutSpaceForTheManifest` |
| A chain of gets ran in the log under the read role, and opened sessions. A Redis pipeline of `GET` and `TTL` was such a chain | Reading | A chain needs the write role; the gateway merges gets of one key | `TestReadRoleCannotAppendAChainToTheLog`, `TestReadsOfOneKeyFormNoChain` |
| The server accepted a chain of any length, which is admitted as one unit | Reading | The client's limit of 1,024 | `TestInvalidRequestClosesConnection` |
| A scan was deferred for as long as its keys became due faster than entries commit (625 ms, simulated) | Reading | A deferred read uses log time alone | `TestScanFinishesWhileItsKeysExpire` |

For the first defect I also considered giving the empty node a new replica ID, which needs no operator.
But a retired replica erases its data when it returns, so three misnamed empty nodes would have
destroyed a group that was merely down.

## Second check: sparse imports, relays and shared reads

Another model that wrote none of the code read the changes from 6d63fbc to 3ebc500, and extended the program:

- Half of the clients use two gateways' relays, one with `--linger`. These are killed, terminated or paused every few seconds.
- 8,000 to 160,000 rarely used keys make imports last seconds. Each has one worker, which knows its exact state and
  checks deletes, conditions, puts that expire at once, and idempotency keys that it repeats later.
- None, half or all of the nodes have `--reads-share-writes`. Each has 256 MiB.
- At the end the leaders are killed twice, and all keys are read from their successors.

Seven runs of 45 to 100 s found no lost write and no wrong answer (measured). Three were at commit 05a2dec, with 34 node
faults, 142 gateway faults and 181 route commands. Slow imports leave time for fewer route commands than in the first check.

| Deliberate defect, 20 s of faults | Violations reported |
| --- | --- |
| A delete during an import leaves no tombstone | 755 |
| An import overwrites a tombstone | 2,160 |
| A checkpoint drops the tombstones of an importing span | 10 |
| An operation does not wait for its idempotency record | 216 |
| A relay client calls a write "not applied" when its connection ends | 32 |
| The relay drops the unknown outcome | 3,384 |
| Shared reads run before their entry is applied | **None** |
| The index of cold reads misses an ingested table | **None** |

So the runs say little about the last two paths. The first probably needs a deposed leader that still takes an entry,
and the second more data than the cache holds.

One defect was found. After all processes were killed, two nodes with 160 MB of tables took 10 s to start, and their group
was down meanwhile. I first suspected the shared disk. A stack dump showed that `pebble.Open` starts the due compactions
and waits for them, and that they were paced. Since 3ebc500 nothing is paced before the store is open
(`TestCompactionsArePacedOnlyWhileTheStoreIsOpen`). The start still waits for them; that was not timed on a large store.

In the last three runs, which shared four cores, the slowest return to full health took 16 s. Its cause was not examined.

The counter check of `workload run --check` now reads the initial values, so that runs can repeat on one cluster. That
hid a preloaded counter that was lost before the read, so a run that does its own set-up expects the scenario's values.

## Third check: runs, indexed scans, expiry removal and real power loss

A third model that wrote none of the code read the changes from afe528d to af70b29, and extended the program:

- Sixteen key ranges have one worker each, with an exact model of every value, revision and expiry. It sends bursts of up to
  200 asynchronous operations, which the server admits as runs, and compares range scans with the model, absent keys included.
  Half of its blind puts expire within 2 or 20 s, so also during moves, and some are renewed.
- A new fault stops the workload, then isolates and pauses all storage leaders. After their successors have acknowledged
  writes, they resume, still isolated, and receive writes and reads in one frame. Another kills leaders while a follower replays.
- Nodes use up to four cores. One run has 380 MB of values for caches of 64 MiB, and another 1.6 million keys.
- A *small-cache* build changes one line, to a store budget of 3 MiB. It writes about 15 times as many checkpoints.

### Deliberate defects

Each ran with 8 to 20 s of faults, on commits shortly before af70b29 (measured). The first two are those that the second check missed.

| Deliberate defect | Small cache | Violations reported |
| --- | --- | --- |
| Shared reads run before their entry is applied | No | 24 |
| The index of cold reads misses an ingested table | Yes | 17,654 |
| A scan prefers the oldest table | Yes | 877 |
| A scan ignores range deletions | Yes | 813 |
| A scan or export ends at its estimated end | Yes | 2,075 |
| A sweep removes a renewed record | Yes | 3,782 |
| Expired records are removed during an import | Yes | 5,438 |
| An import ignores the records on the target's disk | Yes | 5,205 |
| An import drops a last window of one record | Yes | 16 |
| A parallel checkpoint skips the first key of each part | Yes | 8 |
| Keys that are sorted on another core are left out | No | 35,581 |
| Every 97th entry is read from the log without its data | No | 9,154; in another run only a final scan that timed out |
| Some runs of writes are admitted and also refused | No | 989 |
| A write joins a run of reads | No | **None.** The store refuses it and the client retries, so no answer is wrong |

Two first attempts changed no answer either: reads that join a run of writes just go through the log, and the
refusal at first needed a longer run than writes form. My own model was wrong once: a put that has expired when it applies returns revision 0.

### Results at commit af70b29

**No run found a lost write or a wrong answer** (measured). Two small-cache runs failed the program's limit of 30 s for a recovery; see below.

| Runs | Node faults | Route commands | Operations; of unknown outcome | Scanned records | Checkpoints |
| --- | --- | --- | --- | --- | --- |
| 4 of the unchanged code | 77 | 370 | 8.5 million; 50,695 | 8.2 million | 642 |
| 6 with the small cache, one under the race detector | 125 | 843 | 5.9 million; 49,017 | 3.7 million | 14,874 |
| 1 on [virtual machines](../../docs/reference/scale.md#machine-faults), with power losses | 15 | 124 | 4.1 million; 23,538 | 2.4 million | not counted |

One more run passed at commit dc3779a, after the last change to the pace of compactions.

| Promise | Evidence | Verdict |
| --- | --- | --- |
| No acknowledged write is lost or duplicated | Every key is compared at the end, in local runs also on two more sets of leaders; 82,000 writes were repeated with their idempotency key | Held |
| "Not applied" never applies | No such value was ever read, and counters have no unexplained increment | Held |
| Linearizable per key; revisions increase | The order of all register and counter results, and the exact models | Held |
| A scan returns each key once, in order and current | The scanned records above | Held |
| An expired key never returns, and none expires early | 1.4 million expiries seen; local replicas removed 2.3 million records | Held, with correct clocks |
| Each version covers each key once and never changes | 1,244 versions read again; `--check` found one decision for each new route on the virtual machines | Held |
| Decisions use evidence of their own term | 5,770 cited windows | Held. A skip that is never logged cannot be seen from outside |
| A fault costs only time; old, empty and damaged disks catch up | The faults above | Held; but see the next section |
| Reads and writes continue without the catalog | 7 outages, each with writes to all 16 ranges | Held. Prepared handoffs were not checked during an outage |

### A large damaged block delays a rebuild

In both failed runs, a replica with flipped bytes in its tables stayed down for over 30 s. The first run's logs were lost. In the second, the program then killed that group's leader, so the group
waited, as documented. The replica's log had thousands of failed compactions, so I guessed that `pebble.Open` waited for them forever. That was
wrong. A stack dump from a third run showed the read of the checkpoint's metadata, a block of 1,070,668 bytes, in Pebble's `CheckSliceForBitFlip`. After a checksum
mismatch, Pebble flips each bit of the first 40 KiB and computes the whole block's checksum again, only to improve its error message. In the second run, a block of that size
took 39 s; then the replica rebuilt itself. Three more recoveries from damaged tables took 18 to 23 s, one of them in a rehearsal with the normal cache.

This is not fixed. Pebble has no option for it. Reporting the damage from `lookup` would miss compactions, which `Close` waits for. A file
wrapper that verifies large reads would cover all cases, but one read that is not exactly a block would make every replica discard a good
store. That risk outweighs the delay of a replica that is damaged anyway.

Other slow recoveries were not examined beyond their logs, which show a replica that replays. They took 23 s after full disks with
the large data, 21 s after an emptied directory under the race detector, and just over the limit in a rehearsal with the small cache, whose 17 processes shared two cores.

## Fourth check: two hops, demotion, backups and TLS

A fourth model that wrote none of the code read the changes from ebac12e to 17dfeca, and wrote a new program. That program is not in this
repository either. It uses the `client` package (direct, with default settings, and through each of three gateways), go-redis with default
options, and the command line. All connections use TLS.

Four groups and spares run under a capacity limit, so that a sale every 20 s makes the scheduler split. Two groups, or one and the catalog, have a fault at a time:

- SIGKILL, SIGTERM, SIGSTOP or isolation; an emptied or rolled-back directory while one follower lags and the other is paused.
- A replica down for 10 s, then a restart of another, then the loss of a disk, and then a rollback that races the promotion.
- A replacement during a restart, a rollback or a demotion; `declare-lost` after a power loss, and after a voter fails beside a demoted one.
- The catalog down, or all nodes killed.

Meanwhile gateways are terminated, killed and paused, routes split, move and merge, and a backup starts every few seconds.

| Keys | Check |
| --- | --- |
| Registers with unique values, shared by Go and Redis clients and scans | Linearizable, by the zone test of Gibbons and Korach; one revision and one successor for each value |
| Counters, with and without idempotency keys | As in the first check; a repeat with other arguments is refused |
| Keys with one writer, also in Redis pipelines with values up to 400 kB | An exact model of value, revision and expiry; repeats return the first result; scans |
| Keys that are written once and deleted at most once | The final state, also after leaders change |
| All counters and those keys, in a restored backup | One instant explains what it holds and lacks, and its idempotency records agree |

Gateways do not use two hops on loopback, so some builds lower the thresholds for that. Some of those also have a store budget of 3 or 8 MiB, always use the scan cache,
or share entries with reads. Redis writes go through a gateway that is only terminated, because a lost connection makes go-redis resend.

### Deliberate defects

Each ran with 15 to 60 s of faults, before and at commit 17dfeca (measured).

| Deliberate defect | Violations reported |
| --- | --- |
| Sessions recognize no duplicate | 42; 30 |
| A relay client calls an unanswered write "not applied" | 4,467; 3,879 |
| A delete during an import leaves no tombstone | 20; 10 |
| A write does not fetch its idempotency record | 42; 59 |
| Arguments are not compared | 1,328; 3,952 |
| Keys expire 600 ms early | 1,302; 2,706 |
| A restarted replica joins and votes after one reply | Over 170; not repeated |
| A backup does not pause, and its markers are 40 ms apart | 5; 56. With 10 ms, or no added delay: **none** |
| A release record has no sessions | **None** in 15 s, and 1 in 60 s; **none** in 60 s |

So the runs say little about a backup that is wrong by a few milliseconds, or about a lost reply just before a move. `TestRetryAcrossAMoveAppliesOnce` does fail with the latter defect.

### Results

**No run found a lost or duplicated write, or a wrong answer** (measured, on a shared and overloaded machine).

| Runs | Node; gateway faults | Route commands | Go; Redis operations | Restores checked |
| --- | --- | --- | --- | --- |
| 8 before commit 17dfeca, 5 of them with two hops | 403; 214 | 1,839 | 5.0; 1.2 million | 14 |
| 4 at commit 17dfeca, 2 of them with two hops | 201; 129 | 1,205 | 3.1; 0.7 million | 11 |

After a restart beside a dead replica, both others were ready within 0.2 to 1.8 s, 20 times. In a run with only SIGTERM of nodes, and in one with only catalog
outages, no probing write took 400 ms.

One run reported an outage. The catalog had a dead member, and one of its two voters restarted on an empty disk. It waited until the dead one returned, because the other
voter was a replacement that its `endpoints` did not name: the program had skipped that step of the manual. With current `endpoints`, the same faults cost under a second.

Reading, and seeds of the random tests that had not been used, found these defects, which are fixed:

| Defect | Found by | Fix | Test |
| --- | --- | --- | --- |
| A repeat with `WithFirstAttempt` **applied twice** if it waited through an outage until its record had expired | Reading; reproduced on processes | Each attempt adds the wait to its age | `TestAttemptAgeIncludesTheWaitDuringAnOutage` |
| Such a repeat **applied twice** after a restore into a cluster with a longer retention | Reading; reproduced on processes | Restore tells the groups the retention of the backup | `TestRestoredClusterRefusesARepeatBeyondTheShortestRetention` |
| A client that used a gateway while the whole catalog was replaced never found the new one | Seed 700078 | The gateway names the catalog's nodes | `TestGatewayClientFindsACatalogThatWasReplaced` |
| Without the catalog, such a client waited up to a minute before it dialed a recovered gateway | Reading; reproduced in simulation | That delay does not grow while the catalog is down | `TestClientReturnsToItsGatewayDuringACatalogOutage` |
| An invariant of the tests refused the vote that a start records; no rule was broken | Seed 700085 | The invariant accepts it | `TestReplicaRestartsInTheTermOfItsLastVote` |

A later run of 1,760 unused seeds of each suite found one more outage, in seed 1090034. The catalog had been replaced, all three members restarted, and the newest
had lost its disk. The other two had it only in their logs, not in their checkpoints, so they could not tell it its replica ID, and waited for its answer. They now also name
the members in their logs (`TestWipedNewCatalogNodeRejoinsAfterARestartOfTheCatalog`).

A further case came from reading. A backup recorded only the current retention. If that had been raised shortly before, the restored cluster did not know that
older records had the shorter one, and a late repeat of such a write applied again. The catalog now keeps the shortest retention that it ever had, and a backup
records that. Forgetting it one retention after the raise would refuse fewer repeats, but a group that cannot reach the catalog applies a raise at no known time.

Four assertions that rewrites had loosened or dropped still held, and were restored. One dropped test no longer holds: a leader whose rate falls during a surge
now lowers its capacity estimate below what it had sustained before.

## Fifth check: transactions, scripts and chains of handoffs

A fifth model that wrote none of the code read the changes from 2bab3cf to 36f6b48 in the handoffs, the store, the coordinator and
the gateway's scripts. It extended the fourth check's program, whose checks and faults remain, and which is still not in this repository.

- Each key range has 3 MB, so an import takes seconds. Workers move a range, and cut and move its pieces again without waiting, up to four handoffs deep.
- A new fault pauses a whole group for 4 to 13 s. Redis clients without retries use all three gateways, so a gateway's death abandons their locks.

| Keys | Check |
| --- | --- |
| 640 registers with unique values, used by Go transactions, single operations and scans, and by `MGET`, `MSET`, `EXEC`, `WATCH`, `IDEMPOTENT` and scripts with declared and undeclared keys | The graph of write-write, write-read, read-write and real-time edges has no cycle. No value of a "not applied" transaction is read. Concurrent and later repeats get equal results |
| The same registers in a restored backup | They enter that graph as one read, during the backup command |
| Sets of keys that one transaction writes and another may delete | Whole or absent, at the end and in backups |
| Keys with one writer, now also in transactions with conditions, deletes and TTLs | The exact model; equal TTLs give one expiry time |
| Two counters that scripts on three gateways and Go clients increment | As for the other counters |
| Metrics at the end | No intent, commit record or released span remains |

### Deliberate defects

Each ran once with 20 s of faults, at commit 005ee11 (measured). All were detected. One defect can close many cycles.

| Deliberate defect | Violations reported |
| --- | --- |
| Acquire installs no intents or commit records | 455 |
| Reads pass a write's lock | 14 |
| A read across groups skips its second round | 23 |
| A script's commit does not check the keys that it only read | 8 |
| A transaction commits after Resolve has aborted it | 954 |
| A backup ignores committed intents | 10 |
| A fetch does not read through to the origin | 2,938 |
| An export prefers the origin's record | 856 |

### Results

**No run found a lost or duplicated write, a partial transaction or a wrong answer** (measured, with TLS, on a shared and overloaded machine).

| Runs | Node; gateway faults | Splits and moves; merges of their pieces | Go; Redis operations | Answered calls in the graph | Restores checked |
| --- | --- | --- | --- | --- | --- |
| 5 before commit 3f82b39, one under the race detector | 174; 128 | 673; 335 | 1.1; 0.4 million | 53,786 | 10 |
| 3 at commit 3f82b39, one without a capacity limit | 307; 144 | 899; 606 | 1.7; 0.9 million | 200,414 | 9 |
| 2 at commit 36f6b48, after the last fix below | 239; 97 | 586; 333 | 1.2; 0.6 million | 144,142 | 6 |

One run in each row had a store budget of 6 MiB, invariants and two hops. In the second row, 215 transactions of unknown outcome were seen to have committed,
and 70 of 149 samples found two to four handoffs of one key at once. Two more runs ended before their graph was checked, and are not counted:
my program took a failed `Check`, which has no value, for an absent key, and a restored cluster's ports were in use.
412,000 random commands, alone, in `MULTI` and in scripts, did not crash a gateway or misalign a reply. Every write that a reader tried in `EVAL_RO` and `MULTI` was refused.

These defects were found:

| Defect | Found by | State |
| --- | --- | --- |
| One library call of a script ran for 14 s, against a limit of 0.75 s, by converting 200 long strings to numbers. The read role sufficed | Reading; reproduced on processes | Fixed: `TestLongStringsAreNoNumbers` |
| A script exceeded its memory limit with the trailing nils of table constructors, and by 370 MiB with `%q` | Reading; reproduced on processes | Fixed: `TestMemoryLimit` |
| With `--capacity-limit`, one scan of an importing span made the idle target refuse everything for 10 s | A final scan failed in one run at 3f82b39; reproduced on processes | Fixed by a bound of one second: `TestDebtUnderACapacityLimitLastsOneSecond` |

The last did not occur without the limit, and lasted 1.0 s after the fix. My reading is that each 16 KiB pull answers one page, which is charged for its whole limit of 4,096 keys, and that
the debt of the token bucket had no bound. My first reproductions failed because the sweep of a small span overtook the scan.

Rewrites had dropped five things from the tests, which were restored: the checkout's failover with orders in progress, its repeats across the instant of a backup, a
mismatch of a single write's idempotency key, long plain pipelines in the comparison with Valkey, and one case of an even overload. Three other tests expect new behaviour on purpose: a hot
sweep is paced, congestion counts again four seconds after a route change, and a flood shortens the queue.

## Sixth check: release 0.3.0

A model that wrote none of the code extended another model's history checker, which is not in this repository. It searches a strictly serializable order for each set of four keys,
and compares counters, unique inserts, scans and all catalog versions with the recorded requests. Four client processes use Go clients on four paths, and Redis connections that never resend.
Proxies hold, delay and reset links. Processes are killed, paused and terminated, and routes split, move and merge throughout. No connection uses TLS.

| Addition | Check |
| --- | --- |
| Checkouts on one stock, by Go transactions and four scripts, one with `TIME` and one with a computed key. Seats have TTLs from 30 ms | Each has one order and one number, or no effect. No seat has two holders, each refusal has a cause, and a pipeline's commands take effect in order |
| Bursts of equal reads of a stock, and of a counter of 2 KB | None is older than an earlier reply |
| A watch that resumes on another client every few seconds, a mirror and snapshots | Each cut has whole checkouts. The watch and the mirror end equal to a scan |
| Each node on its own ext4 image, which is shut down without a flush after each SIGKILL, also of all nodes | All other checks. An unsynced file was lost each time |
| Stores of up to 600 MiB of incompressible values for `--memory-mib 256` | All other checks. The page cache had no limit |
| Forced recoveries of a group from its leader, of a group from an outdated replica, and of an outdated catalog | No loss. In the second case, none outside the named ranges |
| The rolling upgrade from 7002cc0, with its clients, also with faults and power losses between the steps | All other checks |

When all three disks of a group were rolled back, the checks of checkouts and feeds reported 4,859 violations.

### Results of the sixth check

**No run found a lost or duplicated write, a partial transaction or a wrong answer** (measured, on a shared host with a load average of 60 to 240).

| Code | Runs | Requests | Faults | Power losses of nodes | Checkouts | Scripts at a leader | Merged reads | Imports by files | Feed events |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27a2094a and 736f317f | 13 | 2.5 million | 829 | 308 | 283,961 | 403,951 | 101,235 | 50 | 542,404 |
| dbc1d11a, as released | 14 | 3.4 million | 971 | 267 | 348,267 | 459,912 | 165,370 | 340 | 838,755 |

The second row has 45,016 sets of keys, all with a valid order, 30,648 idempotent repeats, 1,061 snapshots and 3,476 catalog versions. No script's `TIME` preceded that of an earlier checkout.
After one recovery from an outdated replica, some transactions of 40 keys were kept in part, which the guarantee allows. One set lacked 22 keys and had 22 in the named ranges; the other lacked 20, and had 24 there.

Builds of 20e7920, b066fc9 and 7002cc0 each wrote about 38,000 keys with expiries, deletes and moves, took a backup, and were killed. The released code read every value and expiry
from those directories, again after a move and another SIGKILL, and from the restored backup. Idempotent repeats did not apply again, except that a backup of 20e7920 has no such records.

| Found | State |
| --- | --- |
| A paused gateway made unrelated calls of a long script fail with `UNKNOWN`, also on the other gateways | [Fixed](../bugs/redis/pause-hides-resend.md#refusals-of-other-calls-of-a-long-script) |
| A put that has expired at its commit is a delete event, even of an absent key. The manual said that a write without a change has no event | The manual now says so |
| An `EVAL` that only reads can get `UNKNOWN` after a timeout | Unchanged: the reply claims nothing false |
| Without a fault, about 6% of the checkouts timed out while half of them used `TIME`, at 500 a second on three gateways | Unchanged: such scripts [stay in their gateways](../../docs/use/scripts.md#where-a-script-runs) |

### Timing

The checker also requires a Redis reply within 2.2 s, and no failure from 10 s after a fault. All 8 runs that had CPU priority met both; on the released code, no request failed that began over 0.6 s after the faults.
Of the 19 runs without priority, 14 did not. In those that were traced, a single put took 50 to 2,000 ms instead of 4 ms, also without any fault. The worst run kept failing requests for its whole
six minutes, and passed with priority. Failures often ended only with a sale whose scripts use `TIME`. An earlier recovery of 14.7 s was not traced, and none like it occurred with priority.

### Reproductions of earlier bugs

159 scripts, written by models and not in this repository, each show one earlier bug on real processes. 151 ran at 27a2094a and on the released code, and 8 on sales only on the latter, with CPU priority.
There 148 passed at once. The others:

| Script | Cause |
| --- | --- |
| `history-redis-resend-applies-twice`, and two of three cases of `history-live-majority-waits` | Documented limits: a resend after a lost connection, and a group that waits for its third replica |
| `handoff-new-group-refuses-within-retention` | It takes 11 minutes, and was stopped before its end. It passed at 27a2094a |
| `stress-full-disk-manifest-panic`, `backup-damaged-pin-gives-old-data`, `backup-import-late-puts-win` | Their triggers are gone, as their own entries say |
| `stress-leader-changes-restart-rebuild` | The rebuild now ends before the first leader change. With one every 0.3 s, it ended after 5 and 7 changes |
| `handoff-truncated-fetch-livelock` | The move now ends within the script's wait of 45 s for an eviction. Without that wait the transaction applied, but only `TestTruncatedFetchesMakeProgressWithAnEmptyCache` covers the eviction |
| `stress-cut-off-host-blocks-large-writes` | It failed 3 of 3 runs on the overloaded host, where small writes stalled too, and passed 3 of 3 with priority |
| `redis-expired-evals-exceed-go-redis-timeout` | Its pipeline took 5.8 s against a limit of 5 s, and 4.3 s in 3 runs with priority |
| `client-gateway-cut-off` | In 3 runs that shared their cores, too few clients selected the gateway for its trigger. It passed twice on its own cores. A starved build of 27a2094a did the same; the cause was not traced |

## Seventh check: release 0.4.0

A model that wrote none of the code ran other models' history checker and scripts, which are not in this repository, on one build of commit 8661ce76.
**No run found a lost or duplicated write, a partial transaction or a wrong answer,** apart from two known resends by Redis clients, which were provoked (measured, on a shared host with a load average of 45 to 210).

| What ran | Result |
| --- | --- |
| 10 histories: 2.8 million requests, and 813 faults, leader transfers and changes of members. They include power losses, full disks, users with TLS, feeds, backups, span fetches and a catalog outage | 9 held, and one broke only time limits. 100,605 sets of keys have a valid order; the search left 5 undecided |
| Two of those with data larger than memory: 410 to 810 MiB a node in the second, for `--memory-mib 256`, with an evicted page cache | On shared cores, one recovery took 12.5 s against a limit of 10 s, and two Redis replies 2.3 s against 2.2 s. On its own cores the run held, as did 46ea2e44 |
| The checker's self-test and control | It detected 12 wrong histories, 29 corruptions, and 26 of 27 injected stale reads; one was undecided. It reported `uppercase-go-redis-8-resends`, and nothing without that trigger |
| Directories and backups of formats 1 to 4, after a stop or rolling upgrade, and after SIGKILL | All 8 cases passed, with over 51,000 keys each |
| The README's demo and `go test ./...` in a fresh clone, on two cores without root | Passed in 75 s and 536 s, with a warm build cache. Nine packages had cached results, and passed uncached in 24 s more |
| 245 reproductions of earlier bugs, 13 at a time on 12 cores | 223 passed at once; see below |

| Reproduction | Result |
| --- | --- |
| 11 that depend on the host's speed, and one that failed only in a second, partial pass | Each passed on four cores of its own |
| `txn-two-hot-keys-fail-scripts` | **Fails.** It is the known issue `scripts-on-two-hot-groups`. In 16 alternating pairs of runs, it failed 8 times here, with 3 to 14% of the scripts, and 8 times at 46ea2e44, with 7 to 22%. Two earlier runs here failed 19% and 9%. What makes a run slow was not traced |
| `raft-revoked-declaration-commits-without-quorum` | Passed in 2 of 5 runs. The others missed an election that its trigger needs, as did 4 of 4 at 46ea2e44. The cause was not traced |
| `stress-cut-off-host-blocks-large-writes` | Passed in 1 of 3 runs. In the others no client was blocked, but the leader changed, so they show nothing. That also happens at 46ea2e44 |
| `redis-expired-evals-exceed-go-redis-timeout` | It takes the gateway's abort line for a lost connection. A copy that accepts the line passed |
| Seven of the [sixth check's table](#reproductions-of-earlier-bugs) | The same two documented limits and five missed triggers. Copies of two with shorter waits passed |

No history checks these guarantees, which rest on the repository's tests and, in part, on single reproductions: expiry under wrong clocks, archives and standbys, resumed restores and imports,
declared losses, forced recoveries, impaired leaders, rebuilds from a snapshot, damaged data, diverged replicas, disk space, the limits of missed route changes, rates of users,
the duration of locks, the convergence of mirrors, and the resends of libraries other than go-redis. Torn writes, five replicas and more than one machine were not run.

The fixes from 46ea2e44 to 72877ba1 did not lower the [peaks of one group](../../docs/reference/performance.md#peaks-of-one-group). In five alternating runs on a quiet machine, the medians before and after were
661,000 and 723,000 puts/s, 1,815,000 and 1,871,000 gets/s, and 82,400 and 89,900 holds/s. The ranges of each pair overlap.

## Not covered

- Wrong clocks: all processes had the same time. The simulated tests cover them. Power loss was tested only on virtual disks, without torn blocks.
- In the sixth check: TLS, users, archives, backups under faults, full disks, wrong clocks, and torn blocks. No metric showed whether a gateway's engines shared a read.
- Five catalog nodes, and the end of the 10 minute retention. One of 10 s was checked, and one run outlasted the 5 minutes of a session.
- In the fifth check: transactions near their size limits, a full disk, the death of a Go client's process, and a drain during a chain of handoffs. Only two
  handoffs were cancelled. No deliberate defect tested a late retry whose old session the release record leaves out.
- Under the race detector and a load average of 110, one probing write took 12 s beside only leader transfers and a gateway's restart. Its cause was not examined.
- Two hops at their default thresholds. Torn writes in the log's spare files, which exist only on real disks.
- A writer that crafts frames can still slow its group, by scattered sequences or by failed conditions
  that each return 1 MiB. This is from reading; it was not measured.

## The hour of chaos and the seeds

`scenarios/chaos.yaml` ran for an hour at 5df2ad8, with invariants, TLS, three groups and two spares, on a machine that was overloaded by other work. It had 1,255 kills, 424 pauses, 305 isolations,
124 wipes, 693 transfers and 86 replacements; 27 more transfers and 2 more replacements failed. The check passed for 91,690,292 operations, 23,007 catalog versions and 14,761 decisions. 3.9 of 75.6 million
scheduled operations failed. Some outages lasted 15 to 20 s, when a voter restarted within 5 s of the loss of the third. An earlier hour, at 358df71, was interrupted after 1,188 s and not checked.

At 998ebd6, 12,480 unused seeds of `TestRandomFaults` and 680 of each other random suite passed, with invariants.
