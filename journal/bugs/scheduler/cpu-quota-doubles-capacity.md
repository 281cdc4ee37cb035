# Under a CPU quota of one core or less, a group reports the capacity of two cores

- **Found by** a model tester who reviewed the code, on real processes.
- **Trigger.** A node runs in a container with a CPU limit of one core or less.
- **Symptom.** Its group reports the capacity of two cores. From reading, a ramp is then relieved only after the group has fallen behind.
- **Cause.** `CoreCount` takes the cores from `GOMAXPROCS`, which Go and `tuneNodeRuntime` never set below 2 for a quota. `getCoreCapacity` multiplies
  by the result.
- **Status.** Open. A possible fix: read the cgroup's quota as a fraction.
- **Test.** None yet. A test needs a cgroup, or a way to give the platform a quota.
