# slow-recoveries

Models that ran chaos tests recorded four delays without their causes.

| Observation | Explanation |
| --- | --- |
| [A third of the operations failed for 200 s](../../measurements/release-run.md#chaos) after a port conflict of 40 s | Reproduced; see below |
| [Recoveries of 18 to 39 s](../../measurements/promise-check.md) after damaged tables | Pebble's search for a flipped bit, shown for the longest. The store now verifies large reads before Pebble does |
| Other recoveries of 16 to 30 s, and one write of 12 s | Not shown. They ran on shared cores or under the race detector. [Rebuilds that each leader change restarted](stress-leader-changes-restart-rebuild.md), [a crash loop that kept its vote](control-crash-loop-keeps-vote.md) and [repeated transfers](../idempotency/stress-catalog-transfer-repeats.md) would fit, and are fixed |
| [Three sources of handoffs stalled for 45 s](../../design/fan-in.md#what-the-runs-found) | Not shown. It did not recur after the two fixes named there |

**The port conflict.** `scenarios/chaos.yaml` ran on three groups, while another program held one group's ports, each from its node's next
exit, until second 75. Operations failed until second 150. `workload run` started a killed node once, and a node whose port is in use exits. So the three nodes stayed
down until later faults selected them, at 93, 136 and 149 s. The failures ended about two seconds after the last, and the check passed.

**Fix.** The fault injector waits until a node's ports are free, and notes a long wait. It restarts no node that exits by itself, which would hide crashes,
but notes one that is down at the end. That includes a node whose port is taken between the probe and its bind.

**A search in the simulation** showed no slow recovery. `TestRandomFaults` was changed to end its faults after one step in six, and to load values of 16 to 256 KiB.
In 305 seeds, every replica was ready within 1.2 s of the last fault's end (simulated). That run had no large reads, and the simulation models no shortage of CPU.

**A second search added large reads:** four readers ran scans and transactions over values of 16 to 256 KiB. Each of 400 seeds had three rounds of two to five overlapping
faults and route changes. After each of the 1,200 rounds, all 24 probed keys accepted a write within 1.5 s (simulated). The last handoff took up to 7.3 s.
In the two slowest rounds, [an import waited for a silent replica](../handoffs/export-waits-for-silent-replica.md). That may be a part of the observed delays, but none reached 12 s.
The search's code was not kept.

**Test.** `TestKilledNodeRestartsAfterAPortConflict`.
