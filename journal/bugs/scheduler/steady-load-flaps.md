# A constant load just below the watermark moves ranges back and forth

- **Found by** a model tester of splits, on real processes.
- **Trigger.** All groups are near 80% of their capacity at up to about 2,000 operations a second each, as with large values.
- **Symptom.** Ranges move back and forth, over once a second, and spend the route budget of a later sale. No operation fails.
- **Cause.** `isSustained` has no margin for the counting error of random arrivals, which is 11% for the 80 operations of an interval. A target's
  occupancy is as noisy, so load goes to an equally full group, which passes it on.
- **Status.** Open. A possible fix: require the excess, and the difference between source and target, to pass the counting error.
- **Test.** `TestSteadyLoadBelowTheWatermarkChangesNoRoute`, marked as expected to fail.
