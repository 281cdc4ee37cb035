# An import waits 8 s for a silent replica of its source

- **Found by** a model that [searched for slow recoveries](../replication/slow-recoveries.md) in the simulation. It was not run on real processes.
- **Symptom.** During a move, one replica of the source is paused or loses power, and the connections to the other two fail briefly. Reads of keys that are not yet
  imported then fail for up to 8 s, although a majority of each group is healthy. Nothing is lost.
- **Cause.** An `exportCall` tries each replica once, and fails only when no attempt is pending. So it waits `callTimeout` for the silent one, and does not return to those
  that have failed. Three such calls use up the fetches of a route.
- **Fix.** The hedge excludes only the replicas with a pending attempt, so one that has failed is tried again after `retryDelay`.
- **Test.** `TestMovingKeyIsReadableAfterResetsBesideAPausedSourceReplica`.
