# A raised retention refused first attempts within both retentions

**Open,** because the last fix below is complete. `TestRaisedRetentionCoversAFirstAttemptDirectlyAfterIt` is expected to fail. For a write with a time, the margin is 17 s instead of 30 s; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that checked recorded histories.
- **Symptom.** After a change from 10 s to 1 h, new writes with a first attempt 8 s earlier got `ErrRetentionExceeded`.
- **Cause.** Records from before the change kept the short retention. An age omits up to 30 s, so an attempt from the 30 s after the change could be one of theirs.
- **Tried, and undone.** The change extended the live records to the new retention, which ended the refusals. But an idempotency key that was
  reused after the retention of its write then got the old result, where release 0.1.0 applies the new write. That is worse than a refusal.
- **Tried, not kept.** Without the margin of 30 s in `isComplete`, the first attempts of this bug's test and of the restore's were accepted. But a repeat then applied twice
  in `TestRaisedRetentionDoesNotCoverEarlierWrites` and `TestLongerRetentionOfATargetDoesNotCoverMovedWrites`. The [refusal after an outage](outage-refuses-within-retention.md) remained.
- **Open.** Three more fixes were considered, and none was written. The last two would also apply [after a restore](../backup/restore-refuses-early-first-attempts.md).

  | Fix | Why not |
  | --- | --- |
  | Note only the buckets that have records | It spares only a group without recent idempotent writes, and records of format 1 have no bucket |
  | Replace the 30 s by the bound that a session's birth gives | A client of release 0.1.0 takes its first birth from its wall clock. If that is ahead, a delayed repeat would apply twice |
  | Keep the earlier records for the new retention, but only for writes whose stated first attempt precedes them | It is complete, but fetches, moves and backups would all need a second expiry for each record. An error in any is a wrong answer, and the bug is a safe refusal |

- **Tests.** `TestRaisedRetentionRefusesNoLaterFirstAttempt` is expected to fail. `TestRecordKeepsTheRetentionOfItsWrite` guards against the undone fix.
