# Scrub and comparison of replicas

## Problem

A review reproduced a rebuild that copied a snapshot which was not at its log index. The follower then had 490 where the
leader had 489, and nothing noticed. Damage in cold tables was also found only by a rebuild, which is when a second good
copy is missing. Both need a read of all data, so one read serves both.

## Options

| Design | Why not |
| --- | --- |
| Pin a checkpoint at one index, and hash all of it | A pin waits for the running write-back, which stalls a leader's apply for hundreds of milliseconds. A paced read of 60 GB keeps the pinned tables for a day, and a leader change or restart must resume it |
| A running hash of the applied writes | It costs every write, and sees neither a wrong snapshot nor a damaged block |
| **A log entry for each 256 KiB** | Chosen. The entry captures a view, as a page of a scan does, and another executor reads it |

Only the last was built. A round holds nothing for longer than its read, and the only state is a cursor in the checkpoint.

## What is compared

The records that are live at the entry's log time, the ownership state, the settings, the revision and the session table's
counters. Replicas remove expired records and write checkpoints on their own schedules, so those are read but not hashed.
The sessions themselves are not hashed, because that would take time in proportion to them while the store is locked.

The first plan let every replica read "256 KiB of live records". That has no bound on the dead records in between, so each
replica counts all that it reads and reports where it stopped. If the ends differ, the round is repeated up to the lowest one
with twice the limit.

A round is at most 5 s after the previous one, and a pass takes at most a day: 0.35 s a round and 0.7 MiB/s at 60 GB.

## Who is erased

One replica, only if all other answers agree and two of them are healthy voters. Two replicas that agree can both be wrong,
if one was rebuilt from the other; no comparison can tell. A span that differed is read again every second round until all
members agree. So the alert ends only when the rebuild has been verified, and a replica that missed one round delays the
repair by seconds, not by a pass. Digests carry a version, so that a rolling upgrade that changes the hash erases nothing.

The request to erase names the replica's own digest, which is only in memory. A late request therefore finds no match.
