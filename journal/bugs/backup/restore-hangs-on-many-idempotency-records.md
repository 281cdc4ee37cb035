# A restore never finished if a part had over 5 MiB of idempotency records

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** A backup after 20 s of checkouts with idempotency keys had 90,750 records in one part. `restore` wrote every key, and then repeated `group 1 has not stored its
  idempotency records: EOF` without end. No fault was needed. The base backups of `restore --at` and of a standby take the same path. No release has the bug.
- **Cause.** A part of format 3 has up to 16 MiB, and the command sent each group its records of a part in one request. A node refuses over 4 MiB of them, and closes the
  connection at a frame of over 5 MiB, which the command took for an outage. The sections of earlier formats were single pages, and no test had more than a few records.
- **Fix.** `restoreIdempotencyRecords` sends pages of 1 MiB for every caller. The replay of an archive had its own such loop, which is gone. The backups themselves were whole.
- **Elsewhere.** The other requests with records, `BuildTables` and `WritePart`, already send bounded pieces.
- **Cost.** One commit for each MiB, instead of one for each part.
- **Test.** `TestRestoreDividesTheIdempotencyRecordsOfALargePart`, which times out without the fix.
