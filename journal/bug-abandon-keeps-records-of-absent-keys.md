# An abandoned restore kept the idempotency records of keys that it had not written

- **Found by** a model that tested the operator's tools.
- **Symptom.** After Ctrl-C and `restore --abandon`, 30,000 repeated `IDEMPOTENT SET`s got `OK`, and about 20,000 of their keys stayed absent.
  Conversely, a counter that was restored without its records took 11,448 repeats again.
- **Cause.** A restore wrote the sections of keys and of records in any order.
- **Fix.** It stores the first record after the last key, because a transaction's record covers keys of any file. An abandon also tells each group that
  earlier records had the shortest possible retention, so a repeat that states its first attempt and has no record is refused.
- **Tests.** `TestAbandonedRestoreKeepsNoRecordOfAnUnrestoredKey`, `TestRepeatAfterAnAbandonedRestoreAppliesOnce`.
- **Cost.** Files with records are read once more. A first attempt from up to 30 s after the abandon that left no record can be refused once it is half a second old.
  A restore that is abandoned before its last key has no records at all, so the open bug now affects each key that it has written.

## Open: `abandoned-restore-lacks-records`

A repeat that states no first attempt applies again to a key that was restored without its record. The second test expects that failure.
Such a repeat equals a new write, and only the backup, which may be lost, tells them apart.

| Considered | Why not |
| --- | --- |
| Store a key and its records in one entry | A counter can have millions of records, and a transaction's record is in another group than most of its keys |
| Store the records first, and let the abandon remove those of absent keys | For a transaction of which half the keys were restored, keeping the record loses a write, and removing it repeats one |
| Let the abandon delete the restored keys | Applications may have read or changed them since, and they may be the last copy |
| Refuse every idempotent write for one retention | That is an outage of ten minutes by default, and applications may have repeated their writes before the abandon |
