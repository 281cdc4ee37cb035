# A repeat applied again after an abandoned restore

- **Found by** a model that tested the operator's tools.
- **Symptom.** After `restore --abandon`, a repeat without `WithFirstAttempt` applied again to a restored key.
- **Cause.** A restore stores the records [after the keys](abandon-keeps-records-of-absent-keys.md), because a record must not acknowledge an absent effect.
  But a record also prevents a second effect, for which it must precede the key.
- **Fix.** A first pass stores each record without its result. A repeat that finds such a placeholder changes nothing, and its outcome is unknown. The last pass
  replaces the placeholders. They are ordinary records, so they move, expire and enter backups without any new state in the group.

| Rejected on paper | Why |
| --- | --- |
| Store a key and its records in one entry | A counter can have millions of records, and a transaction's record is in another group than most of its keys |
| Store the records first, and let the abandon remove those of absent keys | For a transaction of which half the keys were restored, keeping the record loses a write, and removing it repeats one |
| Let the abandon delete the restored keys | Applications may have read or changed them since, and they may be the last copy |
| Refuse every idempotent write for one retention | That is an outage of ten minutes by default, and applications may have repeated their writes before the abandon |
| Apply a repeat whose key is absent, despite its placeholder | A later write may have deleted that key, in either cluster |

- **Tests.** `TestRepeatAfterAnAbandonedRestoreAppliesOnce` fails without the fix. `TestRecordsReplacePlaceholdersAcrossMovesRestartsAndOutages` covers the store.
  `TestAbandonedRestoreKeepsNoRecordOfAnUnrestoredKey` now expects an unknown outcome and no effect, where the repeat used to apply.
  On real processes, 40,000 Redis writes, 30 transactions and a large `DEL` changed nothing when they were repeated after an abandon in the second or third pass.
- **Cost.** A restore reads the files with records once more, and writes each record twice. A million records and 100,000 keys took 4.4 to 5.1 s
  on three shared cores, and 1.9 to 2.4 s with release 0.1.0. After an abandon, the repeat of a write whose key was not restored no longer
  applies until its placeholder expires. A repeat that arrives during the restore, while its key moves, leaves a fetched copy of the placeholder, so its outcome stays unknown.
- **Open.** The command of release 0.1.0 stores no placeholders. Only its backup can tell the repeats from new writes, so such a restore needs `--resume`.
  The abandon keeps its retention bound for that case. `TestRepeatAfterAnAbandonedRestoreWithoutPlaceholders` is expected to fail.
