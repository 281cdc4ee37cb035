# An import saved its progress in a replaced directory

- **Found by** a model that tested restores, as a lead from the code.
- **Symptom.** The input's directory was replaced during a run, and a second run finished there. The first, now fenced, then left its progress file in the new
  directory, so a later import of that file would resume from it.
- **Cause.** The lock belongs to a file, but the progress was saved by its path.
- **Fix.** A run saves its progress, and removes the lock file, only while that path still names its lock.
- **Test.** `TestImportSavesNoProgressInAReplacedDirectory`.
- **Cost.** An import stops after its current batch if its lock file is removed.
