# A sale on 200 uneven groups is not clean for seconds (open)

- **Found by** the [runs on a fleet](../../measurements/fleet-sale-speed.md#what-stands-in-the-way). A fifth of the sale's writes failed, its first cut had 44 targets where about 90 were used, and a mix on cold keys needed 5 s.
- **In the simulator,** on [200 uneven groups](../../design/uneven-machines.md), a step to 25 times a group's capacity shows two parts of that:

  | Load | Targets | Result |
  | --- | --- | --- |
  | The mix, with its records in memory | 80 at once | Clean after 100 ms |
  | The mix on disks of 60,000 reads/s | 80 at once, and over 30 further changes | Not clean in the 3 s of the run. None fails |
  | Holds, hot reads and checkouts of one event | 2 at once, 19 after 0.2 s, and 74 after 0.4 s | The holds are not clean for 1.9 s, and 54,000 reads fail |

- **Cause.** The first cut is too narrow, and its overloaded pieces then get `handoff_in_progress`. Why it is too narrow is not isolated. The simulator has no starved clients, so it fails far less than the fleet did.
- **Tests.** `TestColdMixOnAnUnevenFleetIsRelievedWithin500Ms` and `TestWholeSaleOnAnUnevenFleetIsRelievedWithin500Ms`, which are expected to fail. No fix was tried after the fleet's last run.
