# The abandoned log of a forced group took its new members

- **Found by** `TestRandomForcedRecoveriesOfMembers`, in two of its first 130 seeds (simulated).
- **Trigger.** The survivor was being replaced, and the lost entries had removed it. The missing replicas then need no answer from it, and elect a leader when the operator starts them again.
- **Symptoms.**
  1. The catalog still listed two of them as departing, so it neither erased nor stopped them, and answered their leader's reports. That leader added the new members, and the group ran twice, for good.
     A recovery in that state reported success, because it took two leaders with a common member for one group.
  2. A new member asked such a replica first, took its list of removed IDs, and refused the survivor from then on. The group kept one voter.
- **Cause.** The catalog renewed only the *members* that a forced log lacks, and only when that log reported.
- **Fix.** The commit of a plan retires every replica that a forced log lacks. Until then, a leader whose term precedes a force gets no directive, and the survey counts it as a second set of nodes.
  So it does if two leaders share no voter, or one is its only voter, because a force from an empty replica can have the lower term.
  A replica takes no removals from a configuration that does not name it.
- **Also.** A member that is missing from a forced log after its Install is no longer renewed. It is one that the catalog has just added.
- **Rejected.** Omitting such replicas from a new member's address hints. It needs the forced log's report, which a new catalog leader may lack.
- **What stays.** They serve clients with their addresses until they reach the catalog, as a lost group does: to them, nothing differs from a restart. On real processes, with the catalog paused,
  a returning lost group gave a gateway the old value. The guarantees and the manual now say so.
- **Tests.** `TestAbandonedLogGetsNoMembers`, `TestNewMemberJoinsASurvivorThatTheLostLogHasRemoved`.
- **Cost.** One comparison for each report.
