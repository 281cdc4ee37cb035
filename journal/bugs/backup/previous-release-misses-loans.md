# The backup command of release 0.2.0 missed part of a transaction on hot keys

- **Found by** the design of [loans](../../design/loans.md). Only a warning in the manual covered it.
- **Symptom.** Against cluster version 4, that command ignored the loans and pending records of a pin. Its backup could have a seat without the increment of the lent total, or without its idempotency record.
- **Fix.** A command now states its highest cluster version. A replica refuses to describe a pin with either kind of intent to one that states none.
  The old command prints the cause and repeats its attempt for two minutes. Beside 40 buyers it found an instant without them at its 17th attempt (measured once).
- **Not chosen.** Describing a loan as an ordinary intent is impossible, because only the anchor's group has the record. Refusing every old command at version 4 would stop a scheduled backup that is correct.
- **Tests.** `TestBackupOfThePreviousReleaseIsRefusedAPinWithLoans`, and `TestPreviousReleaseSharesHotKeysWithThisOne` with the real command.
  `TestRestoredBackupWithLoansAndPendingRecordsAppliesEachCheckoutOnce` covers the restore of this release's backup.
- **Cost.** None outside a backup.
