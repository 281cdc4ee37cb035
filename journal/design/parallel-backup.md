# Backups, restores and imports at the speed of the nodes

## Problem

One process copied all data: 41 to 55 MB/s for a backup, 50 to 58 for a restore and 31 to 41 for an import, whatever the number of groups (release 0.2.0, 300 MiB, three runs on a
quiet host). 12 TB would take days. The [barrier](backup.md) was not the problem, and is unchanged.

## Who may make a node write where

| Option | Verdict |
| --- | --- |
| The command sends credentials | They would reach 600 processes and their memory dumps |
| The command sends presigned URLs | The backup role could make a node send a request to any host, and it does not cover a shared directory |
| The location is a setting in the catalog | It needs the secret there, and an admin could redirect all nodes |
| **Each node has its own roots and credentials, and checks the lock's random contents** | Chosen. The check also proves that a path is the same directory on both machines |

Any refusal or failure of a node falls back to the command, so there is no mode to select. A part's name is its hash: a late write can only add an unlisted file.
`minio-go` was chosen over the AWS SDK because it is one module, and looks up no credentials unless it is told to.

A call that outlasts a second is answered as pending and repeated. A long timeout would not tell a silent node from a slow bucket, and with a short one 1,200 concurrent uploads
to a slow service would all fail.

## Compression

One core of a busy host, blocks of 256 KiB, UUID keys, one run. Sizes are relative to the encoded records.

| Codec | JSON values | Random values |
| --- | --- | --- |
| Zstandard, fastest | 0.29 at 166 MB/s | 0.94 at 156 MB/s |
| The same without entropy coding | 0.41 at 209 MB/s | 0.94 at 285 MB/s |
| **S2** | 0.46 at 750 MB/s | 0.96 at 1,003 MB/s |

**Wrong guess.** I expected Zstandard to pass over random values quickly. The hexadecimal keys keep its matcher busy: it took 63% of a follower's CPU, and a backup ran at 94 MB/s.
S2 costs 1.6 times the storage for JSON. Commit 36e48940 has the Zstandard variant.

**Wrong guess.** Both followers do not have their pins at the same time. The calls for the later one moved to the other and stayed there, so one core did all the work: 54 MB/s after
overwrites. With a probe that returns them, and reused buffers, it was 159 (busy host; the two were not measured apart).

## Loading tables

A load reuses the attachments of moves. Any replica builds the table, the leader has the voters stage it, and one entry adds it.

- **Equal to puts, or refused.** The entry checks the route, the fence, and that the span has no feed, intent or watch; for an import also no key. The command then writes puts.
  An empty entry makes the same test first, so that no table is built in vain.
- **Revisions** are in the table before its entry exists. Reserving one by an earlier entry would not keep a key's revisions increasing if it is written and deleted in between. So the command
  takes the group's revision plus 2^24, and the entry applies only if the group is still below that, and raises it. This also makes a duplicate harmless. A group's loads therefore commit in order.
- **An unknown outcome** is settled by raising the revision, or a delayed request could bring back keys that are deleted later. The group keeps the last load of each job, and the command then asks
  for that.

**Wrong at first.** The command repeated a batch whose outcome it did not know, because a resumed import repeats batches too. But this run succeeded, so nobody learned of it. After one lost reply, the repeat
found keys and fell back to puts, which undid an acknowledged put and a delete; a restore brought back the deleted key. The puts of 0.2.0 had sessions, and applied once.

| Way to learn the outcome | Why not, or cost |
| --- | --- |
| Compare the group's revision with the load's | A move or another import raises it too |
| Look for a key with the load's revision | All may have been overwritten, deleted or moved |
| Fail the command | Every failover would end an import, and its resumption repeats the batch anyway |
| **The last load of each of 256 jobs, in the checkpoint** | Up to 8 KiB. After an eviction the command fails |

`TestTableLoadsUnderRandomFaults` simulates the calls. The staging has the model of moves, and the command that of [a resumed import](resumed-import.md).

| Restore of one group | MB/s | CPU seconds a GB and node |
| --- | --- | --- |
| First version, quiet host, three runs | 143 to 147 | 5.3 to 6.0 |
| The same, busy host, 256 MiB of memory | 110, 126 | 7.0 |
| A builder writes its own copy without a connection, and reuses the table's memory; busy host, 512 MiB, one run | 178 | 4.3 |

Those two changes were measured together. The rest is flat: system calls 34%, SHA-256 13% (once to verify, once to load), TLS 10% and copies 10%. The second hash stays, because
hours may pass between the two.

## Import

A table needs sorted keys. The import now parses once, on up to 16 cores, into sorted runs, and merges them for each route. That replaced the second pass and its hashes, and permits pipes.
Distributing into buckets was the alternative: it needs a sample first, so two passes, and has no bound under skew. Progress is the stored key ranges instead of a line.

The sort must end before the first write, because a bad line may change nothing. The two phases therefore add up, and 200 MB/s a group was missed: 87 to 129.

## Not done

- Idempotency records are restored through the command and the log, twice.
- One route is read by one follower, so a group with a single huge route backs up at half of the rate.
- An export is one scan: 47 MB/s on a busy host.
