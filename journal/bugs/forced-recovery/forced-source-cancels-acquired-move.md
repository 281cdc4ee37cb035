# A force-recovered source cancelled a move that its target had acquired

- **Found by** a model that tested recovery.
- **Symptom.** A write that an intact target had acknowledged reverted, if the source was forced while the target was down.
- **Cause.** Only the source's Release makes it refuse a Cancel, and the recovery had lost that entry. A new catalog leader
  had no report of the target, so it cancelled the handoff as stalled. A cancellation that had lost the race with the Release was repeated too.
- **Fix.** If a source has had a forced recovery, the catalog neither requests nor sends the cancellation of a handoff that may
  precede it, until the target has reported for 1.5 s without having acquired. Only replies to reports carry cancellations.
- **Tests.** `TestForcedSourceCancelsNoHandoffThatItsTargetHasAcquired`, `TestForcedSourceCancelsAHandoffThatItsTargetHasNotAcquired`.
- **Cost.** Such a handoff stays pending while its target is down. That includes a later handoff of a once-forced source,
  if the leader of the source or of the catalog changes during it.
- **Limits.** Until the target reports, the source serves its old copy. The 1.5 s are no proof: a target that reports
  but applies no directive for that long lists no handoffs.
  From cluster version 3, [a rule without a timeout](forced-source-serves-old-copy.md) replaces this one.
