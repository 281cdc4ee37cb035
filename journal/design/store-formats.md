# The store's formats, and damage that passed unnoticed

## Version 2

| Change | Reason | Rejected |
| --- | --- | --- |
| An entry applies under the rules of its version | An old log must replay to the state that it first gave | |
| A chain's results hold at most 8 MiB of stored values; later ones become "unknown" | An entry of 11 kB produced 1 GiB of results on every replica | Leaving the rest of the chain unserved: a client takes a refusal for the whole chain, and would send its applied part again |
| Settings are an entry, with a revision | Apply reads the retention, so replicas must change it at one index | |
| Checkpoints and release records are tagged sections | Room for more state. An unknown tag is refused, but is not damage | Skipping unknown tags: a replica would drop replicated state |
| A batch may state that its keys were fetched | An absent key then needs no tombstone in the log | |

`testdata/version1` is a directory and two logs that commit 20e7920 wrote.

## Idempotency records

A repeat with other arguments reported success, and one after ten minutes applied again. One counter at 200,000 writes/s also has 130 million live
records in random order, which compaction would rewrite about nine times (derived).

| Layout | Assessment |
| --- | --- |
| User key, idempotency key (version 1) | One lookup; but the rewrites above, and a deletion for each record |
| Packed pages, outside the order of user keys | Cheapest; but moves, backups and the scrub would each need a second kind of record. Not built |
| Look only as far back as the stated first attempt | No lookup for a new key; but a caller that states a wrong time gets a second effect, and most state none. Not built |
| **User key, expiry bucket, digest** | Chosen. Old buckets of a busy key are not rewritten, and expire as one span. A new key asks about eleven buckets ([new-keys.md](new-keys.md)) |

The list of live buckets is replicated state, and moves in the release record. A record holds a hash of its arguments; one of version 1 matches any.

"The age is below the retention" is not enough to apply a retry: the retention may have been raised, or the key may come from a group with a shorter one.
So each bucket notes its last write, and the group keeps the latest such time among the expired buckets. An attempt that began before it is refused. Records outlive the retention by
30 s, for the delay between the client's measurement of the age and the entry.

**Wrong guess.** I first marked all writes before a raised retention as uncertain. After a retention of one second, that refused new writes for 30 s.

## Damage

A review of Pebble's source, with reproductions, found these.

| Fault | Cause | Fix |
| --- | --- | --- |
| A rebuilt follower had 490 and its leader 489 (7 of 2,689 forced attempts on one core) | A snapshot that begins within an ingestion is unknown to the compactions that this starts | No snapshot begins during one |
| "Not found" for an existing key, or a panic | The table footer has no checksum, and another version decodes intact blocks wrongly | The version is checked when a table opens |
| 47 of 3,026 flipped bits in `OPTIONS` blocked every start | Pebble parses its previous options | The file is removed before each start |
| One unreadable block stopped a group indefinitely | `EIO` was no corruption | Three failed reads in a row are |
| A damaged block of 1 MiB took 40 s to report | Pebble searches it for a flipped bit, with a checksum for each | Blocks from 8 KiB are verified before Pebble sees them |

Pebble's newer table formats checksum the footer, but are columnar, which the lookup index does not read. The index stays: it is what makes
absent keys cheap, and it now loads the tables in use at any size instead of turning off.
