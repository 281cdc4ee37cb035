# The catalog's history could outgrow its checkpoint

- **Found by** a model that tested the catalog on real processes.
- **Symptom.** Repeated bulk splits of routes with bounds of 4 KiB added about 25 MB each to the checkpoint. Beyond 2 GiB, a start took it for damaged and discarded the log.
- **Cause.** The history was limited by its versions and its age, but one version can have 16 MiB of new routes.
- **Fix.** The leader also expires the oldest versions beyond 512 MiB. It uses the existing command, so no entry changes its effect. A start reads the whole file.
- **Test.** `TestHistoryOfLongBoundsIsLimitedInBytes`, with a smaller limit.
- **Cost.** Such versions are readable for less time.

## The current routes

- **Cause.** They were limited only for each group. By the code, about 25 groups at that limit exceeded the 2 GiB of a snapshot, so no catalog node could be rebuilt.
- **Fix.** From cluster version 3, a change is refused if it takes all routes and superseded handoffs beyond 768 MiB. With the history and the spans of
  30,000 decisions, that is about 1.5 GiB. The sum is derived from the routes, so no format changes. Merges and moves of settled routes stay possible.
- **Test.** `TestRoutesOfAllGroupsAreLimitedFromClusterVersion3`, which starts near the limit. No real cluster was filled that far.
- **Cost.** About 97,000 routes with bounds of 4 KiB. At the limit the scheduler's cuts are refused too, so a drain that must cut a heavy route waits.
- **Limit.** The leader expires the history after it has grown, so only the remaining 0.5 GiB absorbs a burst of changes.
