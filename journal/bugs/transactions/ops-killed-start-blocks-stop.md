# A killed `cluster start` blocked both `start` and `stop`

- **Found by** a model that tested the operator's tools.
- **Symptom.** Both failed on an empty lock file, and a process stayed. On an existing directory the file named the
  previous process ID.
- **Cause.** The parent wrote the child's ID after the fork. With `--secure`, the credentials came before the manifest,
  so a repeat refused the directory as not empty.
- **Fix.** The parent empties the file, the child writes its own ID before its program runs, and readers wait for it.
  Credentials are created after the manifest, all or none.
- **Test.** `TestProcessIDIsAwaitedWhileTheLockFileIsEmpty`, `TestChildRecordsItsIDBeforeItsProgramRuns`,
  `TestInterruptedCreationOfASecureClusterIsCompleted`.
- **Cost.** A local cluster needs `/bin/sh`.
