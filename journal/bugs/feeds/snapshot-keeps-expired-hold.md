# A snapshot has an expired hold beside the sale that followed it

- **Found by** a model tester of histories, on real processes without a fault.
- **Symptom.** A transaction held seats A and B with one TTL, and a put with `IfAbsent` sold A once that had passed. So no instant has A sold and B held.
  At 400 such holds a second, 132 of 466 snapshots had that state on two groups, and 217 of 929 on one. None of 3,396 read-only transactions did.
- **Cause.** `SnapshotCall` omits the records that expire up to the time of its second search for the present. Its stream then runs for at least another round trip,
  and the cut has all writes that have arrived by then. A write of that interval may have seen a later expiry. The cut of a [shared mirror](mirror-snapshot-has-half-a-hold.md) has the same two bounds.
- **Fix.** The cut also omits the records that expire up to the cluster time of its last write. If it has any, the stream passes their expiry while the call defers the later events.
  A deferred event that precedes the expiry of its key raises the cut's stamp, and the step repeats. The script then had 0 of 440.
- **Rejected on paper.** Raising the stamp to every write up to that time: stamps pass between groups whose clocks differ, so under load each step would add that difference, without an end.
  Ending the cut at the stamp of the present's time: it would omit the renewal of a transaction that was undecided then.
- **Cost.** One or two more round trips if a record expires during the last one. Before cluster version 5 an event lacks its lead, so a renewal within that lead of the expiry can follow the cut.
- **Tests.** `TestSnapshotHasNoRecordThatExpiredBeforeOneOfItsWrites`, and `TestSnapshotOmitsNoRecordThatALaterStampRenews` for the second step.
