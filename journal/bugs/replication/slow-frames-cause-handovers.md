# A leader that received only slow frames handed over

- **Found by** a model tester of the frame budgets, on real processes. With the servers of release 0.3.0, as many writes failed.
- **Trigger.** No frame of a client is completed at the leader for 1.5 s, because all are large and their link is narrow. Meanwhile the clients probe the followers.
- **Symptom.** 30 clients behind one link of 120 Mbit/s each wrote 1 MB, which takes 2 s. The leader changed every 1.4 s, each write started again, and 24 to 30 timed out after 5 s.
  With a further client that wrote an empty value every 20 ms, none did.
- **Cause.** The leader counted only complete frames, so it took itself for cut off from the clients that its followers heard.
- **Fix.** A leader also counts the progress of incomplete frames. A follower does not, because a slow frame to a former leader would take the leadership back.
- **Result.** With the fix of [the detours](../clients/slow-write-takes-detour.md), all 30 writes succeeded in each of three runs.
- **Tests.** `TestSlowWriteCausesNeitherADetourNorAHandover`, `TestSlowFrameCountsAsAClientOnlyAtTheLeader`, `TestNetworkCountsTheProgressOfASlowFrameOnlyFromAClient`.
- **Cost.** One slow frame that advances keeps a leader that the other clients cannot reach, as one small request does. They take a detour.
