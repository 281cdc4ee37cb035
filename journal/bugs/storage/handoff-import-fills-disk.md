# An import filled its target's disks, and made the moving keys unreadable

- **Found by** a model that tested handoffs.
- **Symptom.** A drain moved 150 MB to a group with 100 MiB free. The import ran to 0 bytes free, and then reads of the
  remaining keys and all deletes failed. The handoff was past Release, so nothing could cancel it.
- **Cause.** Nothing compared a route's size with the target's disk, and the sweep ignored the reserve.
- **Fix.** The target states its free space in the request for Release. The source's leader adds the route's estimated size to
  those of its other handoffs to that target, and commits Cancel if they do not fit. That uses only existing transitions, and
  covers drains, the scheduler and manual moves alike. The sweep also pauses while the target's disk is low.
- **Wrong guess.** That the cancellation is enough. The reproduction passed, but with a third group that had room, the drain
  selected the small one again, 16 catalog versions a second, and never ended. A refused target now counts as short of disk for a minute.
- **Rejected.** Only pausing the sweep: every read of a key that is not imported still stores it, so reads would fill the disk.
- **Tests.** `TestPiecesThatDoNotFitOnTheTargetStayOnTheSource`, `TestSweepPausesAtTheDiskReserve`,
  `TestDrainPassesOverATargetOnWhichItsRouteDoesNotFit`.
- **Cost.** An estimate of the size before Release, unless the source's whole store fits. A move that would barely fit is cancelled.
  Only the target leader's disk counts. [Several sources](storage-concurrent-imports-fill-disk.md) needed a second fix.
