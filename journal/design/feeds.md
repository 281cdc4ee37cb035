# Feeds

## Problem

A seat map, a cache and an outbox had to poll with scans. A scan is no snapshot, and keys do not commit in the order of any field, so a cursor over them misses writes.
Each group has its own log, and keys change groups within a second of becoming hot.

## One order

| Option | For | Against |
| --- | --- | --- |
| Versions of records, and reads of the past | Snapshots need no feed | Every put pays for it, and blind puts and handoffs would change |
| A cursor with a log position for each group | No stamps | It grows with the groups, breaks at each move, and cannot keep a transaction whole |
| **A logical clock in each log** | A cursor is one number. Keys outside a feed pay only for a field of the header | A reader waits for the slowest group of its span |

The floor of an entry is omitted unless it raises the stamp: ten bytes on every entry cost a narrow link 2% of its goodput.
A stamp comes from clients, so a leader bounds it, and the read role cannot raise it far.

## Events stay where they were written

Moving events with their keys would make a handoff as large as the retention. A group instead records its moves, from which a reader finds the owner at each position.
Each feed has its own horizon for dropped moves. With one for all, a move that only messages needed expired the cursors of durable feeds after a minute.

The reader runs in the client, and a gateway passes its calls on. A gateway's failure then loses nothing, and there is one reader to test.

A snapshot needs no stamps on the pages of its scan: it watches from before the scan until after it, and each key's last event wins.

## What the tests and the benchmark changed

| Finding | Change |
| --- | --- |
| Followers of a quiet group learned of a commit with the next heartbeat, 100 ms late | The leader announces the commit index after an entry with events |
| An undecided transaction let a reader's memory grow without limit | Beyond 64 MiB it drops events and reads them again |
| A feed that began during a loan of a shared key could miss that write | At first no key in a feed was lent, and the group refused cursors from before such a Finish. An archive has all keys, so it would have ended all loans: an overtaken Finish now has an event |
| A disk that had not been measured yet counted as full, and lost its events | An unknown size trims nothing |

## Checking a long run

`FeedHistory` keeps every event, which an hour of `scenarios/chaos.yaml` would not fit. `FeedMonitor` instead cancels each event against its acknowledgement, by key, revision and value,
and against the same event from a second reader. That one replays from snapshot to snapshot with a new client each time, so it needs only the current state, and it resumes old cursors.
Hashes of all events would be smaller still, but cannot excuse unknown outcomes or name the key. Its first run found a [wrong answer](../bugs/feeds/late-finish-becomes-delete.md).
It does not check `Mirror`, the stamps of deletes within transactions, or the order of different keys.

## Messages

A message is a write, so it has the order, the deduplication and the moves of a key, and a hot channel splits off like one. Sending it between gateways would
be faster, but would lose messages without telling anybody. A reader for each channel would need a request for each, so a gateway has one for all.
The price is that each gateway with subscribers gets all messages.

## Left open

- `PUBLISH` within a transaction or a script.
- The [costs](../measurements/feeds.md) on a quiet machine.
- A comparison with etcd's watch.
