# A restore kept idempotency records that were not the backup's

- **Found by** a model that tested the operator's tools.
- **Symptom.** A target whose keys had been written and deleted counted as empty. Its records then answered writes that
  the restored data did not have.
- **Cause.** The check was a scan, which shows only keys.
- **Fix.** A restore first reads one instant of the target, as a backup does, and refuses it at the first record of
  either kind.
- **Test.** `TestRestoreRefusesAClusterWithIdempotencyRecords`. The original script was lost, so the test follows the
  code.
- **Cost.** A target that has had writes with idempotency keys is refused until their retention has passed. Each group
  needs a running follower at the start.
