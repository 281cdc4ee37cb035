# A snapshot has an expired hold beside the sale that followed it

This bug is open, as `snapshot-keeps-expired-hold`.

- **Found by** a model tester of histories, on real processes without a fault.
- **Symptom.** A transaction held seats A and B with one TTL, and a put with `IfAbsent` sold A once that had passed. So no instant has A sold and B held.
  At 400 such holds a second, 132 of 466 snapshots had that state on two groups, and 217 of 929 on one. None of 3,396 read-only transactions did.
- **Cause.** `SnapshotCall` omits the records that expire up to the time of its second search for the present. Its stream then runs for at least another round trip,
  and the cut has all writes that have arrived by then. A write of that interval may have seen a later expiry. The cut of a [shared mirror](mirror-snapshot-has-half-a-hold.md) has the same two bounds.
- **Not tried.** Omit what expires up to the time of the cut's last write. The cut must then hold each renewal up to that time, and no later write, or it would never end.
- **Test.** `TestSnapshotHasNoRecordThatExpiredBeforeOneOfItsWrites`.
