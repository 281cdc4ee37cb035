# Successive size splits of a steady load looked like a ramp

- **Found by** a model that compared the simulated decisions of two builds on `scenarios/sales/uuid-steady.yaml`.
- **Symptom.** Half a second after three size splits, a group at a steady 36% was split for `rising_load`, "rising by 30% a second".
- **Cause.** A replaced route's load leaves the history, and its pieces bring it back. The history restarts only if one change takes
  most of the load, so several smaller ones left a staircase.
- **Fix.** A window keeps the load of the replaced routes whose keys stay on the group. A rise must also hold with that load.
- **Test.** `TestSuccessiveCutsOfASteadyLoadAreNoRamp`.
- **Cost.** None measured.
