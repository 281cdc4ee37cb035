# A cancellation after a forced recovery was logged as a full disk

- **Found by** a model that tested upgrades and recovery.
- **Symptom.** `force-recover` of a move's source cancels the move. `decisions` said that the route did not fit on the target's disk, and the
  scheduler treated that target as short of disk for a minute.
- **Cause.** The catalog took each cancellation that it had not requested for a lack of space. A source's report has no cause.
- **Fix.** The record names both causes. A move that may precede its source's forced recovery does not mark the target.
- **Test.** `TestCancellationByAForcedSourceIsNoLackOfDiskSpace`.
- **Cost.** If a source that was ever forced changes its leader during a move that does not fit, the scheduler may try that target once more.
