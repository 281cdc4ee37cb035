# `HollowbrookNoSpares` counted spares that could not be used

- **Found by** a model that tested the operator's tools.
- **Symptom.** After `host drain` had used the last spare, the gauge stayed at 1.
- **Cause.** The gauge had its own definition of a spare, without drained hosts and full disks.
- **Fix.** It counts `listSpares`, from which replacements are selected.
- **Test.** `TestSpareGaugeOmitsDrainedHosts`.
- **Cost.** None.
