# An import removed the progress file of another run

- **Found by** a model that read the [previous fix](import-saves-progress-without-its-lock.md).
- **Symptom.** If a run lost its lock file after its last batch, it removed the progress of the run that held the new lock. After an interruption, that one started from the first line.
- **Cause.** Only saving the progress checked the lock.
- **Fix.** The removal checks it too. The run still succeeds, because it has stored every line.
- **Test.** `TestImportRemovesNoProgressOfAnotherRun`.
- **Cost.** If the lock file is removed just then, the finished run's own progress file stays.
