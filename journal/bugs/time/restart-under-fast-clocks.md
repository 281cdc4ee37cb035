# restart-under-fast-clocks

The limits of [clocks.md](../../design/clocks.md), and a lead from a model that tested the operator's tools. In simulation:

1. A restart of all processes, or of a group that reached no catalog, under wall clocks that were a day ahead expired keys and idempotency
   records, so a repeat applied twice. A model that tested transactions showed on the real programs that those which span such a group then fail.
2. A catalog that restarted under fast clocks imposed its time on groups whose clocks were right, because its timeline has the higher rank.
3. After a suspension of all machines, keys outlived their TTL.

**Cause.** The cluster time lived only in running processes and followed a clock that stops in a suspension. A new timeline came from the
leader's group's wall clocks alone.

**Fix.** The cluster time follows `CLOCK_BOOTTIME`, which counts suspensions. Each node stores its offset from that clock with the kernel's boot ID.
After a restart without a reboot, that anchor replaces the node's wall clock in its group's median. Storage nodes send their estimate to a catalog that
has no time yet, and it takes that of their majority if it is earlier than its own, and not before its last entry.

## Options dropped on paper

| Option | Why not |
| --- | --- |
| Resume the stored timeline | One virtual machine that is restored from a snapshot would have the oldest timeline, and set the whole cluster back. In the median it is outvoted |
| One median over the catalog and the storage nodes | Storage nodes with fast clocks would outvote a correct catalog. With the minimum, both must be wrong |
| A group without a catalog continues from its last entry | An idle group's last entry may be a day old. Keys that it then writes expire when the catalog returns |

## What stays open

| Name | Case | Why |
| --- | --- | --- |
| `reboot-under-fast-clocks` | Most machines of the catalog, and of the storage nodes that it hears, reboot under fast clocks | Every disk and clock reads exactly as after an outage of that length, in which the keys must expire. No rule can satisfy both |
| `paused-machines-expire-late` | A hypervisor pauses all machines and their boot clocks | Every clock reads exactly as after a jump of all wall clocks, in which nothing may expire |

The argument does not cover idempotency records, which may be kept for longer, and [now are](reboot-under-fast-clocks.md). [A group without a catalog](core-one-groups-time-blocks-transactions.md) now waits instead.

**Tests.** `TestRestartWithoutARebootIgnoresFastWallClocks`, `TestTimeContinuesWhileNoProcessRuns`,
`TestCatalogThatRebootsUnderFastClocksTakesTheTimeOfTheStorageNodes` and `TestKeysExpireDuringASuspensionOfEverything` fail without the fix. No test suspends a real machine.
`TestRebootOfEverythingUnderFastClocksExpiresNothingEarly` and `TestKeysExpireDuringAPauseOfAllVirtualMachines` are expected failures.

**Cost.** `identity.json` is rewritten whenever the time has slewed by 50 ms. A restart of all processes no longer resets a wrong cluster time; `clock accept` does.
If most storage nodes reboot under clocks that are behind, the cluster time is late by at most the outage. A system call for the boot clock took 415 ns, so it
is read only when the wall clock has moved against the monotonic one.
