# A sudden delay soon after a step split routes

- **Found by** the model that tested slow links, in the simulated world.
- **Symptom.** Half a second after a step to 60% of the capacity, the replicas' round trip rose by 60 ms, and the routes were split. No operation failed.
- **Cause.** The operations in flight during the longer round trip are a backlog of over 25 ms, and any backlog within 1.2 s of a rise was an overload.
- **Fix.** If the group has served the new load for 300 ms before the backlog began, that backlog must keep growing for 300 ms. A ramp is exempt.
- **Rejected**, by reasoning: that wait for every backlog below the watermark, which would delay the relief of each step on a group with too high an estimate.
- **Test.** `TestSuddenDelaySoonAfterAStepChangesNoRoute`.
- **Cost.** A group that serves a step for 300 ms and then falls behind, below 80% of its estimate, is relieved up to 300 ms later. A delay that begins with the step still looks like an overload.
