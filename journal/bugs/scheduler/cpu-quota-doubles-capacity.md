# Under a CPU quota of one core or less, a group reports the capacity of two cores

- **Found by** a model tester who reviewed the code, on real processes.
- **Trigger.** A node runs in a container with a CPU limit of one core or less.
- **Symptom.** Its group reports the capacity of two cores. From reading, a ramp is then relieved only after the group has fallen behind.
- **Cause.** `CoreCount` takes the cores from `GOMAXPROCS`, which Go and `tuneNodeRuntime` never set below 2 for a quota. `getCoreCapacity` multiplies
  by the result.
- **Fix.** The platform reads the lowest quota of the process's cgroups, of version 1 or 2. The capacity uses it as a fraction. `CoreCount` uses it rounded up, so
  pools, compactions and the starvation meter treat a quota of one core like one pinned core. `GOMAXPROCS` stays at 2.
- **Tests.** `TestCPUQuotaIsTheLowestOfTheVisibleCgroups`, `TestCapacityIsInProportionToACPUQuota`.
- **Cost.** None. The quota is read once, so a changed limit counts after a restart.
