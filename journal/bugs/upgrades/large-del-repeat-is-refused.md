# After the upgrade from 0.1.0, the repeat of a large idempotent DEL was refused as another command

**Found by** a model tester of upgrades, on real processes.

**Symptom.** The identical repeat of an `IDEMPOTENT DEL` of 129 keys got "used with other arguments".

**Cause.** Release 0.1.0 ran it as one delete of each key, so the first key has the record of a single delete.

**Fix.** After a mismatch, the coordinator repeats the single delete of the first key, with an age at which it cannot apply. If that has a
record, it repeats those of all keys, and replies with their sum. If only some have one the reply is `UNKNOWN`, and if only the first, the
mismatch stands. No log entry changes.

**Cost.** One more log round for a mismatch of such a command.

**Test.** `TestLargeDelete/key_by_key`.
