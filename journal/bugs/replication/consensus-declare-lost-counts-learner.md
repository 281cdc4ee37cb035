# consensus-declare-lost-counts-learner

A model that tested the running programs found it. `declare-lost` refused the loss of a voter and a learner.

**Cause.** It counted the learner as a lost voter.

**Fix.** It counts the survivors, and the replicas check the voters.

**Test.** `TestLostLearnerIsNoLostVoter`, which runs the command against fake processes and fails without the fix. The original reproduction passes.

**Cost.** None known.
