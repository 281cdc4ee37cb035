# A backup took the old copy of a force-recovered source

- **Found by** a model that tested forced recoveries on real processes. The test of the fix showed the second cause.
- **Symptom.** The source had lost its Release, and refused to serve the span. A backup succeeded with that copy, without the target's writes.
- **Causes.** A second attempt omits a group without a leader if the other pins cover all keys, and the source's did. With the target running, the overlap was checked after
  each partial copy had been joined with its origin. That dropped the target's copy, whose origin was not released.
- **Fix.** If a pinned group has had a forced recovery, every group that may store keys needs a pin. The overlap is checked before the join.
- **Rejected.** Describing a marked span as released. That covers neither an unconfirmed group nor cluster version 2.
- **Test.** `TestBackupNeedsTheTargetOfAForcedSource` fails without either part.
- **Cost.** Terms never fall, so such a cluster needs even its empty groups for a backup during any later handoff.
