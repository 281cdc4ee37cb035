# After a forced recovery, a handoff never ended, or lost a healthy group's data

- **Found by** a model that tested the operator's tools. A randomized model, written for the fix, found the last four rows.
- **Symptom.** It depended on what the survivor had missed.

  | Missed | Result |
  | --- | --- |
  | A range left, and was returning | The group served its old copy, and never prepared |
  | An import began, and was cut | Nobody served the pieces |
  | The same, for keys that the group had never owned | It took the pieces as empty, and told the source to delete its copy |
  | A range arrived, began to leave, and was cut at its target | The catalog ended the handoff, and the healthy target imported for ever |
  | An import ended, and the range began to leave | The exports read through to a copy that was deleted |
  | A range of which it knew only a part began to leave | The handoff never ended, or ended without an owner |

- **Cause.** A route update has only the current routes, and assumes that the group has taken the steps before them. The
  [first repair](operator-forced-group-loses-ownership.md) ran after the update, when a missing handoff already counted as forgotten.
- **Fix.** After a forced recovery, the leader first compares the unfinished handoffs with its ownership. It deletes its older copy and prepares
  those that arrive, and takes those that leave. It holds the update back until it has acquired each handoff that the update cuts. An import whose
  handoff the catalog has ended counts as complete. All use the existing entry of cluster version 3, with its guards.
- **Tests.** `TestForcedTargetImportsAgainFromItsSource`, `TestImportFromAForcedSourceEndsAfterACut`. The model is
  `TestForcedRecoveryLosesNothingThatAnotherGroupStores`. `TestHandoffsSurviveRestoresOfGroupsThatHaveLostNothing` runs the repairs on intact groups, with late directives.
- **Cost and limits.** While the source of such a handoff is down, the forced group applies no route changes. Until a repeated import has ended, a client with an
  old route can reach the group for a piece that has moved on and was cut again. The model forces one group at a time.
