# The repeat of a large `DEL` took a placeholder for a lock conflict

**Fixed in 0.3.0.** A placeholder under the first key also ends the command with `UNKNOWN`; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that tested the [placeholders of a restore](abandoned-restore-lacks-records.md).
- **Symptom.** After `restore --abandon`, an `IDEMPOTENT` `DEL` with a long first key locked its keys repeatedly, and timed out with `ERR not applied`. Nothing changed.
- **Cause.** The gateway took every missing result for that of a lost lock, and retried.
- **Fix.** The command ends with `UNKNOWN` if the lookup of its record gets no result.
- **Test.** `TestRepeatOfALargeDeleteEndsAtItsPlaceholder`.
- **Cost.** It also ends so if the session of a resent lookup has expired. A `DEL` that had failed in the old cluster has only its first key's placeholder, and still times out.
