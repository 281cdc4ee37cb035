# A drain selected the target of a cancelled handoff again and again

- **Found by** a model that bounded the disk space of imports, by reading the placement.
- **Symptom.** A drain never ended if the emptiest group could not reach its source, or had too small a disk. Each attempt was cancelled, and
  the next selected the same group. Relief could do the same.
- **Cause.** Such a group looks healthy and stays the emptiest, and placement kept no record of a cancellation.
- **Fix.** For 30 s after a cancellation, its target counts as degraded: the last resort of a relief, and no target of a drain or of maintenance.
- **Rejected.** Comparing each route's bytes with the targets' free disk. It repeats the source's check, and misses partitions.
- **Test.** `TestDrainAvoidsTheTargetOfACancelledHandoff`.
- **Cost.** A drain whose only target has had a cancellation pauses for 30 s. A new leader of the catalog forgets the record.
