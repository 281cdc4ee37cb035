# A slow restore of a prefix undoes a delete that came over 30 s before the key's expiry

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** A client deletes a key between its comparison and its put, and the command still runs 30 s before that key's expiry.
- **Symptom.** Ten keys that were deleted 50 s before their expiry returned at the end of a restore with `--rate-mib 0.1`, and none was counted as skipped (2 of 2). With a TTL of an hour they stayed deleted.
- **Cause.** `recordWriter.finishOldest` compares [`AbsentFrom`](prefix-restore-skips-expiring-keys.md) with the time at which it examines the failed put. That is after 8,192 further puts or 8 MiB,
  or at the end of the command, however long before the put has failed.
- **Fix.** The writer records when the result of such a put arrives, in a goroutine for each.
- **Rejected.** The time of the put's start: one that a failover delays past the expiry would skip its key again.
- **Tests.** `TestRestoreKeepsADeleteLongBeforeTheExpiry` and `TestLateFlushKeepsADeleteThatPrecedesAbsentFrom`.
