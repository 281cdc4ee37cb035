# An import waits 8 s for a silent replica of its source (open)

- **Found by** a model that [searched for slow recoveries](../replication/slow-recoveries.md) in the simulation. It was not run on real processes.
- **Symptom.** During a move, one replica of the source is paused or loses power, and the connections to the other two fail briefly. Reads of keys that are not yet
  imported then fail for up to 8 s, although a majority of each group is healthy. Nothing is lost.
- **Cause.** An `exportCall` tries each replica once, and fails only when no attempt is pending. So it waits `callTimeout` for the silent one, and does not return to those
  that have failed. Three such calls use up the fetches of a route.
- **Not fixed.** No fix was tried. A failed replica could become eligible again after `retryDelay`, while the other attempt is pending.
- **Test.** `TestMovingKeyIsReadableAfterResetsBesideAPausedSourceReplica` is expected to fail with both faults, and passes with either alone.
