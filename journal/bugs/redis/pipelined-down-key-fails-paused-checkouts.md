# A pipeline's later script on a group that was down failed other checkouts

- **Found by** a model tester of the combiner's queues, with go-redis on real processes, in a check of [another fix](down-group-fails-paused-checkouts.md).
- **Trigger.** As there, but the checkout on the group that is down follows one on the paused group in its pipeline.
- **Symptom.** With 400 connections and four pauses, 1 to 60 of about 11,000 checkouts of other connections failed, and 27 to 38 of the 270 earlier ones of those pipelines.
- **Cause.** Only the first job on a silent group selected the table of key owners, so the later one joined the rounds of the paused group.
- **Fix.** That job and the later ones are postponed. A request that cannot be postponed counts as down if any of its jobs is.
- **Result.** No failure of either kind in two runs, beside two without the fix (measured, shared machine).
- **Cost.** One more submission for such a pipeline.
- **Test.** `TestLaterJobOnAGroupThatIsDownFailsNoJobOnABrieflySilentGroup`.
