# A recovery asked for `--prefer-group` during an ordinary move

- **Found by** a model that read the survey, and confirmed in the simulation.
- **Symptom.** The command failed with "groups 1 and 2 both serve the keys", although they never did.
- **Cause.** The groups are not sealed during the survey. The source answered before its Release, and the target after its Acquire.
- **Fix.** A refusal is final only if the next survey repeats it. Two different refusals make the command ask again.
- **Rejected.** Leaving conflicts to the sealed inventories. A true conflict would then seal every group before the operator hears of it.
- **What stays.** The same race can add a span to a preview's list. The recovery computes its own list from sealed groups.
- **Test.** `TestPreviewDuringAMoveReportsNoConflict`.
- **Cost.** A second survey before each refusal.
