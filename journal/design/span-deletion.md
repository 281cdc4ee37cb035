# Deleting a prefix with one write for each route

## Problem

`delete --prefix` scanned the keys and deleted each, at 34,000 a second. A route of 250 MB took 43 s, wrote a log entry and a tombstone for each key, and freed its space only after a rewrite.
The engine could already cut a span from its tables, for the source of a move.

## Options

| Option | Verdict |
| --- | --- |
| An audited call that commits an entry of its own kind | It needs its own routing, grants, waits for locks and imports, and a rule against a late duplicate, which would delete keys that were written after the command had ended |
| **An operation of the data path** | Chosen. Sessions make it apply once, also after a move. It is routed and parked like a scan, and waits for a lock like a write |
| One event for the span in a feed | Every reader would have to know a new kind of event, and one that ignored it would keep deleted keys |
| The entry reads the span, and has an event for each key | Expired records differ between replicas, so a bound on the read is not deterministic, and without one the entry can read gigabytes under the mutex |
| **The result tells the client to delete a feed's keys singly** | Chosen. That path exists anyway, for cluster version 3. The group decides, so a new feed cannot be missed |
| An exact count in the result | It needs the read that the operation avoids. The command counts by a scan, up to a million keys |

The operation ends at the first intent, instead of waiting for all of them, so steady transactions on other keys of the span cannot starve it.
It deletes only imported intervals of a moving route. Marking the rest as imported would lose the idempotency records of those keys.

**Found by reading.** A fill of the scan cache replays the changes since its read, which did not include span deletions: those of a move also change the ownership, which cancels the fill.
A span deletion now ends the engine's epoch.

**Cost.** Each deletion cuts every table that overlaps it. 2,000 short ones in one checkpoint left under 20 tables after the next merges (`TestSpaceOfDeletedSpansReturns`). Admission prices one as 256 puts.

## A gateway of release 0.2.0

The first version took any stamp as proof that the path decodes the operation. A client that had changed to an earlier gateway then lost its connection at each attempt,
until the timeout. The relay now refuses the operation on such a link, and the client deletes single keys. The test is
`TestPrefixIsDeletedAfterAChangeToAGatewayOfThePreviousRelease`.
