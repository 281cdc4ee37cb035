# An abandoned restore kept the idempotency records of keys that it had not written

- **Found by** a model that tested the operator's tools.
- **Symptom.** After Ctrl-C and `restore --abandon`, 30,000 repeated `IDEMPOTENT SET`s got `OK`, and about 20,000 of their keys stayed absent.
  Conversely, a counter that was restored without its records took 11,448 repeats again.
- **Cause.** A restore wrote the sections of keys and of records in any order.
- **Fix.** It stores the first record after the last key, because a transaction's record covers keys of any file. An abandon also tells each group that
  earlier records had the shortest possible retention, so a repeat that states its first attempt and has no record is refused.
- **Tests.** `TestAbandonedRestoreKeepsNoRecordOfAnUnrestoredKey`, `TestRepeatAfterAnAbandonedRestoreAppliesOnce`.
- **Cost.** Files with records are read once more. A first attempt from up to 30 s after the abandon that left no record can be refused once it is half a second old.
  A restore that was abandoned before its last key had no records at all, until [placeholders](abandoned-restore-lacks-records.md) preceded the keys.
