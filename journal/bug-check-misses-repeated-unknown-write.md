# Bug: check-misses-repeated-unknown-write

- **Found by:** the model that wrote the monitor, as [a limit](history-checking.md#limits).
- **Symptom:** `--check` accepts two effects of one write with an unknown outcome: an increment of a counter that also has an unknown put,
  or a delete that fits two gaps between versions.
- **Cause:** Where several unknown writes could explain a result, the monitor consumes none of them.
- **Fix:** Open, and not tried. It needs a search over the explanations of each key. Porcupine does that, for the first 48 operations of a
  key in a workload and for all of them in the simulated fault tests.
- **Test:** `TestMonitorReportsAnUnknownWriteThatAppliedTwice`, which is expected to fail.
