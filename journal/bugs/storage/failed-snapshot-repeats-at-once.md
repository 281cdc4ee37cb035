# A snapshot that did not fit was sent again at once

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** A follower without room for a small snapshot received it 301 times in a minute (simulated). Each attempt reads the leader's disk and fills the follower's.
- **Cause.** The leader waited one tick after every failure.
- **Fix.** The wait doubles after each transfer that has sent data and failed, up to 6.4 s. A success resets it.
- **Cost.** After repeated failures, a rebuild starts up to 6.4 s after there is space.
- **Test.** `TestSnapshotThatDoesNotFitIsRetriedWithBackoff`.
