# A leader shares the records that it has read (removed)

Commit 7c42d4e1 added this mechanism. It was [removed](#why-it-was-removed) before any release, so every replica reads its own records again.

## Problem

A conditional put of an uncached key read one block on every replica. Three replicas on one disk made 14,000 to 17,000 a second (2.5 GB with 500 MiB, busy machine),
with 5.1 KB read for each on each replica, and the leader's core half idle. The target of 40,000 would need 120,000 reads/s of a disk that serves about 97,000,
and about 18 µs of every follower's core for an answer that the leader has.

## Options

| Option | Reads for each write | Why not |
| --- | --- | --- |
| Every replica reads | 3 | The problem |
| The leader evaluates before it proposes, and logs the effect | 1 | The read delays the proposal instead of overlapping the replication. The leader needs the effects of all entries in flight, and every rule of sessions, locks and moves would exist twice |
| The leader puts the records into the same entry | 1 | The same delay, and a record may change between the proposal and its application |
| Keep each key's revision in memory | 0 | At least 6 bytes for each of 350 million keys is half of a 4 GiB budget, and counters and appends need the value |
| **A later entry has the records that the leader has read while it applied** | 1 | Built, and removed. The followers apply a round trip later, and the log has the old values too |

The records are the state before a committed entry, which is the same on all replicas. So they are true whether or not their own entry commits, and they only fill a cache:
a replica that lacks them reads its disk. No rule of voting, commits or handoffs changes, so there is no new model. `TestSharedRecordsUnderRandomFaults` shares on every entry.

Only the first option was built beside the chosen one. The others were rejected on paper.

## Rules

- A leader shares from 8,000 disk reads a second on. Below that, the followers' reads delay nothing.
- A record that a recent write has cached is omitted, because the followers have it too. So is a value of over 2 KiB.
- Each such entry says whether the next entry of operations gets one. Only then does a follower skip its preload and wait, for at most 250 ms or until the term changes.

## Results

Single runs of 15 s on a busy machine, together with [the cheaper merges](merge-cost.md):

| | Before | After |
| --- | --- | --- |
| Conditional puts/s | 14,000 to 17,000 | 37,500 |
| Leader's CPU for each | about 40 µs | 22 µs |
| A follower's CPU, and bytes read | about 40 µs; 5.1 KB | 8.4 µs; 0.9 KB, for its merges |
| Updates/s | 19,600 | 28,800 |

[Later runs](../measurements/sustained-large-data.md) on a more contended disk gave 27,000 to 32,000.
The mechanism was never measured by itself. [Runs without it](overlapped-reads.md#results) gave 15,600 to 22,200, and the disk's roofline without it is 32,000.

## Cost

After a failover under such a load, the new leader reads the records of the entries that it had waited for. A follower's cache has only what the leader has shared or the log has written.

## Why it was removed

The claim that the state before a committed entry is the same on all replicas was the wrong guess: the scrub exists for the case in which it is not.
If the leader's record was wrong but had a valid checksum, the followers took it and stored the same wrong result. The scrub then saw three equal replicas, and the correct value was gone.
In a test, a leader with 20 instead of 30 made its follower store 21 for an increment. `TestWrongRecordStaysOnItsReplica` now requires 31, and different digests.

| Option | Why not |
| --- | --- |
| A follower checks each shared record against its disk | That is the read which the design saves |
| It checks a sample | Every unchecked wrong record still spreads |
| Only one follower takes the records | Two wrong replicas outvote the correct one |
| Keep it, with a caveat or behind a switch | It weakens a promise for a gain that was shown only with three replicas on one disk. With a disk each, the leader has the same reads either way |
