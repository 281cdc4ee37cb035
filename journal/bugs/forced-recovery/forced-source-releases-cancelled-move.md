# A force-recovered source released a move that it had cancelled

- **Found by** a model that tested forced recoveries on real processes. Another found the late request in the code.
- **Symptom.** The source lost its Cancel. A target that was still prepared got the span, imported it, and had the source delete it. The catalog had given the range
  back, so 0 of 100 keys remained. If the target had aborted, a late request left the range without an owner.
- **Cause.** The [confirmation](forced-source-serves-old-copy.md) allowed for a lost Release, but not for a lost Cancel.
- **Fix.** No request releases a span while the group is unconfirmed or the span is marked. The source repeats a Release that the catalog or the target knows of. Otherwise it
  cancels the marked span, so that the target either aborts or reports its Acquire. No log entry changes its effect.
- **A deadlock that this would have added.** Two forced groups can each need the other's Release before they apply their routes. So a known Release is repeated during
  that wait, and the catalog counts a superseded handoff as acquired.
- **Rejected.** Undoing a Release on the report of an Abort: a target that has lost that Abort could acquire meanwhile. Trusting a report of Prepare: it can be as late as the request.
- **Tests.** `TestForcedSourceReleasesNoMoveThatTheCatalogHasCancelled`, and `TestForcedRecoveryLosesNothingThatAnotherGroupStores`, which now delivers requests from before
  the recovery. Both fail without the fix. `TestLostReleaseIsRepeatedWhileTheRoutesWaitForAnAcquire`. The simulation's observer now accepts the Cancel of a marked span whose
  lost Release no target has acquired.
- **Cost.** A forced recovery cancels the group's unreleased moves, and the scheduler avoids their targets for a minute. A marked span of a group that is ahead of a
  forced catalog stays unavailable, even if its target is prepared.
