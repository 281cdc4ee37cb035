# A backup that is one instant

## Problem

The first backup scanned each route by itself. Five of five restores from the middle of a sale of the checkout example
disagreed: 58 to 129 sold seats had no order, or 38 to 42 confirmed seats were on sale again, depending on key order. The
example survives a crash at any point, but a backup was no point: it mixed the states of different times. It also omitted the
idempotency records, so a retried purchase took its tickets twice.

## Options

Groups share no log, and no guarantee may rest on clocks. Three protocols were searched exhaustively in an abstract model of two
groups with two moves, gets, retries, a delete, timeouts and leader changes.

| Option | Model | Verdict |
| --- | --- | --- |
| An epoch on messages between groups | An earlier write is missing: the write that depends on it can come through a client that has not seen the epoch | Wrong |
| Each group commits a marker, and holds its outputs until all have one | No violation in 11.3 million states, but only if gets, retries and calls between groups are held too, and each group then confirms its term | Many places to get wrong, and gets wait |
| **Leaders pause their proposals; each marker must directly follow the reported entry** | No violation in 6.9 million states | Chosen: one gate, and the log is the proof |

The timer of a pause has no part in safety. If it fires early, the log grows and the marker is refused.

**Which copy.** Laying the target's records over the source's fails in the model: an imported interval keeps no tombstone, so a
deleted key returns. The source is therefore read only outside the imported intervals. Idempotency records need no merge, because
nothing changes or deletes a live one: the backup takes both copies, and a restore skips the second.

**Where to pin.** A pin needs a checkpoint at exactly the marker, so apply waits for a running write-back, which is paced over
two seconds. On a leader that would stall clients; on a follower it delays no commit. The wait also lifts the pacing, because a follower
may be elected or serve a handoff's fetch meanwhile. A Pebble snapshot would be cheaper than hard links, but a restart or an installed
Raft snapshot destroys it, and 12 TB take two days at the default rate.

**The read role** may take a backup, and thereby pause writes. A leader therefore pauses at most twice a second for at most 100 ms,
and keeps four pins.

## Results

Measured at commit 05e32d6 with the load and commands of `benchmarks/backup.yaml`, and C = 603,000: six groups, TLS, 1.2 million puts/s (2 C) for 20 s, with three backups of 1.2 million keys 5 s apart, three times, alternating with
a run without backups, on 32 quiet cores. No operation failed in any run, and no attempt was repeated.

| | p99 | Longest wait | First run, on a cold machine |
| --- | --- | --- | --- |
| Without backups | 11.0 to 12.3 ms | 58 to 66 ms | p99 123 ms, longest 272 ms |
| With backups | 12.0 to 12.4 ms | 34 to 57 ms | p99 17 ms, longest 121 ms |

The pause is below the noise. A backup took 5 s, of which the rate limit accounts for 2.6 s; the pinned checkpoint is paced over two.
Nothing was measured at 200 groups. If each leader misses the barrier with a probability of 0.1%, 1% or 3%, then 82%, 13% or 0.2% of the attempts
succeed (derived), which is why the timeout grows from 25 to 100 ms.

In 200 seeds of `TestBackupsUnderRandomFaults`, 1,538 backups passed the checker and 160 attempts were repeated. Three guards were removed in turn:

| Removed | Found by |
| --- | --- |
| The marker must follow the reported entry | Only the directed test. The 16 default seeds missed it |
| The source is ignored in imported intervals | Only the directed test |
| The source is read outside them | Random seeds and the directed test |

**Wrong guess.** I took the test of a power loss during a backup as proof that pins are durable. It passed while the parent of their directory
was never synced: both followers lost their pins, but the former leader replayed the marker, no longer knew it as its own, and pinned. A test of
the store alone found it.

## Restore

`--resume` only skipped the check for an empty cluster, so after a finished restore it brought deleted keys back. A progress file would
not describe the cluster, and a marker key would show in users' scans. The catalog therefore holds the hash of the manifest from before the first
write until after the last.

A restore started a put for every record of eight files at once. With 4-byte values that exceeded the client's memory, and the restore failed
as overloaded, also when resumed. Each file now has at most 8,192 puts in progress, and a put that was shed is repeated.

Three million 4-byte values then restored into a group with an artificial limit of 50,000 puts/s, in 47 s (one run).

## Import

An import was five to six times slower than puts. It parses its file twice, and each line got a new `encoding/json` decoder with reflection. That
decoder's errors also quoted Go types, or a whole 5 MiB field name. Measured on a shared machine: two million records of 128 bytes in random order,
two groups with TLS and one core a node.

| Variant | Time | Of that, validation |
| --- | --- | --- |
| Before (one run) | 25.7 s | 10 s |
| **A reused token decoder (`jsontext`), and the next batch is parsed during a write** (five runs) | 6.3 to 10.1 s | 1.5 s |
| The same, with four goroutines that start a batch's puts (three runs) | 7.4 to 9.0 s | |

**Wrong guess.** I took the one goroutine that starts puts for the next limit. Four gained nothing and used more CPU, so that variant was dropped.
The decoder and the overlap were not measured separately, other than by the validation, which has only the decoder.
