# An independent check of the guarantees

## Problem

The fault tests and `workload run --check` share one checker and the assumptions of the code's authors.
A model that wrote none of the code listed the promises ([docs/guarantees.md](../docs/guarantees.md)),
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

## Not covered

- Real power loss and wrong clocks: SIGKILL keeps the page cache, and the processes shared one clock. The simulated tests cover both.
- Five catalog nodes, TLS, forced recovery, backups, and the end of the 5 and 10 minute retentions.
- A writer that crafts frames can still slow its group, by scattered sequences or by failed conditions
  that each return 1 MiB. This is from reading; it was not measured.
