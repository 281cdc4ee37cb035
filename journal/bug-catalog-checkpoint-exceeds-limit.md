# The catalog's history could outgrow its checkpoint

- **Found by** a model that tested the catalog on real processes.
- **Symptom.** Repeated bulk splits of routes with bounds of 4 KiB added about 25 MB each to the checkpoint. Beyond 2 GiB, a start took it for damaged and discarded the log.
- **Cause.** The history was limited by its versions and its age, but one version can have 16 MiB of new routes.
- **Fix.** The leader also expires the oldest versions beyond 512 MiB. It uses the existing command, so no entry changes its effect. A start reads the whole file.
- **Test.** `TestHistoryOfLongBoundsIsLimitedInBytes`, with a smaller limit.
- **Cost.** Such versions are readable for less time.
- **Limit.** The current routes are limited only for each group. By the code, about 25 groups at that limit still exceed 2 GiB, and no catalog node can then be rebuilt.
