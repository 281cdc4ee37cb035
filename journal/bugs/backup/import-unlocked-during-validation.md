# An import that was suspended during its validation overwrote a later run's keys

- **Found by** a model that tested imports on real processes.
- **Symptom.** A second command was accepted and finished. The first then continued, and overwrote a key that an application had changed since.
- **Cause.** A run took its lock and its epoch after the validation, so the earlier command had the higher epoch.
- **Fix.** It takes the lock first, and checks it again once it has its epoch.
- **Test.** `TestImportSuspendedDuringItsValidationOverwritesNoLaterRun`.
- **Cost.** None.
