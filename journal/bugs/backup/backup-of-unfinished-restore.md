# A backup of an unfinished restore looked complete

- **Found by** a model that read the code while it tested the operator's tools.
- **Symptom.** Such a backup held a part of the keys, and nothing in it said so.
- **Cause.** The command ignored the catalog's record of the restore.
- **Fix.** It is refused. The epoch of restores is compared before and after the markers, so one that begins in between
  is noticed too.
- **Test.** `TestSuspendedRestoreWritesNothingAfterItsResumption`.
- **Cost.** None.
