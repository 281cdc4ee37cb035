# Voters that a forced catalog has lost block the step to cluster version 3 (open)

- **Found by** the model that examined [reissued IDs](reissued-ids-prevent-adoption.md).
- **Symptom.** A catalog that was forced below version 3 has lost a group. With all nodes upgraded, the cluster stays at version 2 while that group's nodes run.
  `status` advises checking their disks, which are intact.
- **Cause.** The catalog records their heartbeats, so the step waits until they have stored the version. But it refuses their registrations, whose replies would announce it.
- **Not fixed.** No fix was tried. Stopping those nodes lets the version rise.
- **Test.** `TestUnlistedVotersDoNotDelayTheClusterVersion` expects both the wait and the advice.
