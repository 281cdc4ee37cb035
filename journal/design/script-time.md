# The time of a script that writes

## Problem

A round took its time from its first load, and committed a log round later. A read in between returned the former value at a later time, so a reader
could see a lease as expired that its holder then [renewed in time](../bugs/scripts/history-script-time-goes-back.md). It was not rare: beside eight writers
of one key, 42 to 46% of the reads did that (measured, three runs).

A script needs its time before its writes exist. So either the commit must prove that no later read has happened, or reads must wait from that time on.

## Options

| Option | Result |
| --- | --- |
| Define the time as the script's start | Changes the promise, and fixes nothing |
| The commit checks the key's latest read time | Not built. Every read would update a table, which scans, elections and moves must keep valid, and reads run between an entry's time and its application. A key that is read every millisecond would still need a lock |
| The commit must come in the millisecond of the time | Built earlier. A script of a few milliseconds never committed |
| An instant in the future: prepare the writes before it, commit after it | Built, and needs no change of a format. It was correct, and 3 to 17 times slower |
| **Lock the keys, then take the time and run** | Chosen |

The instant in the future needs an estimate of the prepare's latency. One slow sync made many rounds miss their instants at once, each miss raised the
estimate, and every round then held its locks for that long. It also takes three log rounds. It remains only for keys that are computed from the time.

Scripts per second, for a script that reads a key and `TIME`, and writes the key (measured: real processes, one group, 1.5 s a case, alternating runs on
a shared machine with a load of 40 to 60 on 32 cores, so only ratios count):

| Load | Before | **Locks** | Before, in the other experiment | Future instant |
| --- | --- | --- | --- | --- |
| One connection, one key | 336, 446, 358 | 211, 272, 234 | 440, 338 | 128, 95 |
| One connection, new keys | 247, 208, 218 | 212, 240, 267 | 238, 183 | 133, 104 |
| 64 connections, a key each | 4,341, 5,657, 5,070 | 3,152, 3,232, 4,446 | 7,650, 7,918 | 1,525, 586 |
| 64 connections, one key | 5,498, 6,086, 6,419 | 5,864, 5,476, 7,668 | 8,572, 9,967 | 512, 1,434 |
| Four pipelines of 500, one key | 37,333, 33,666, 34,666 | 30,666, 33,333, 43,666 | 41,666, 45,000 | 6,666, 13,666 |
| 24 connections on three gateways, one key | 1,298, 1,361, 1,459 | 1,442, 1,443, 1,316 | 1,643, 1,570 | 270, 213 |
| Eight connections beside four readers | 1,119, 1,551, 1,322 | 864, 858, 750 | 1,577, 1,132 | 144, 182 |
| Their reads that contradict a script's time | 821, 1,038, 947 | 0, 0, 0 | 1,064, 893 | 0, 0 |

## The locks

A round that turns out to use the time and to write locks its written keys, with prepares of gets that block readers too. The responses carry the values and
a time after the locks. The round runs again, and commits with the ID of the locks, which replaces them. A busy queue takes the last round's locks at once,
and so needs neither the first load nor the first run.

The existing fence proves that the locks were held throughout: a leader ends an abandoned lock only after it has aborted its ID at the anchor.

| Rejected form | Why |
| --- | --- |
| A release directly before the commit, as for a reservation | Nothing guarantees that both are in one entry |
| A lock that is the intent of a dummy write | The commit record of a transaction across groups would make leaders store it |
| Releasing all locks after the commit | A finish with that ID would discard a committed intent. Only a failed commit returns its keys to the reservation |

The locks replace the write guards, their reads and their watches. Below cluster version 4 they are shared, so [each write keeps a guard](../bugs/scripts/shared-locks-overwrite-later-writes.md).
A run that needs further keys [adds them to its locks](../bugs/scripts/computed-keys-lose-their-locks.md).

## Cost

Scripts that do not use the time, or do not write, are unaffected. The others take one more log round if their key is not busy, which is about a third of
their rate, and readers of that key wait meanwhile. They run twice, so one of over half the timeout fails. Twelve connections on three gateways that wrote two
hot keys on two groups, and often a third key, had 45% of their former rate (measured, one run): conflicting locks of several keys back off.

In 14 s of that load with four moves, four killed leaders and four pauses of a gateway, 1,991 scripts committed, the counters agreed, and none of 495 reads
contradicted a time (measured, one run).

**Tests.** `TestScriptTakesEffectAtItsTime`, `TestTimeFollowsTheReadsOfAWrittenKey`, `TestExclusiveLockBlocksReadsUntilItsCommitAcrossAMoveAndARestart`,
`TestCommitWhoseLocksWereAbortedIsNotRepeated`.
