# A backup missed a retention that was lowered before its instant

- **Found by** a model that reviewed the code and ran the programs.
- **Symptom.** A repeat that the original cluster refused applied again in the restored one.
- **Cause.** The command read the shortest retention before its first attempt, which can be two minutes before the
  instant.
- **Fix.** It reads the value after the markers. A group has only retentions that the catalog committed earlier.
- **Test.** `TestBackupRecordsARetentionThatIsLoweredBeforeItsInstant`.
- **Cost.** One more call to the catalog.
