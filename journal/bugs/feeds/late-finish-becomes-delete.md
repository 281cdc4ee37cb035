# A late finish turned a put into a delete

Found by reading, and independently by the first run of the feed check under `scenarios/chaos.yaml`: three of 356,927 events, all of one hold with a TTL of 200 ms.

**Cause.** A group emitted a delete for any record that had expired when it was stored. A Finish can follow its commit by seconds, but its event has the commit's stamp.
So `Watch` delivered puts for the anchor's keys and deletes for the others, and lost their values. A snapshot whose time preceded the expiry could hold only the anchor's keys.

**Fix.** Each write of a transaction is compared with its commit time. Snapshots and mirrors already compare each expiry with their own time.
Omitting the comparison was a wrong guess: tombstones and some deletes are stored as expired records.

**Test.** `TestFinishAfterTheExpiryOfItsRecordIsStillAPut`.
