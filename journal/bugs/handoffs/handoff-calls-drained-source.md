# handoff-calls-drained-source

- **Found by** a model that read the code, and shown in the simulated cluster.
- **Symptom.** A target that missed the answer to Release or Delete until the source was drained called it over ten times a second, for ever.
- **Cause.** The catalog ends a handoff on the source's report, but the target ended it only on the source's answer.
- **Fix.** The target commits Abort or Finish when a directive no longer lists the handoff, and has a later route of its keys. The catalog
  makes that route only after the source has cancelled the handoff or deleted its copy, so the source would have answered the same.
- **Rejected.** The absence from the list alone. A deposed leader of the catalog, or a forcibly recovered catalog, omits a handoff that
  the source has released, and Abort would then leave its keys without an owner.
- **Test.** `TestHandoffEndsAfterItsSourceIsDrained`.
- **Cost.** A second Finish entry, without effect, if the directive and the answer arrive together.
- **After the history has expired,** no directive has that route. From cluster version 3, the target then aborts if a list of all its routes, at a
  later version than its own, omits the handoff (`TestHandoffEndsAfterItsSourceIsDrainedAndItsHistoryHasExpired`). A target with
  over 4 MiB of routes [gets no such list](divided-update-keeps-expired-handoff.md).
