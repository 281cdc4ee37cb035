# consensus-declare-lost-skips-new-voter

A model that tested the running programs found it. `declare-lost` never returned.

**Cause.** It skipped a voter that the catalog still listed as a learner.

**Fix.** It tells every survivor, and fails after the call timeout without a leader.

**Test.** `TestDeclarationReachesAVoterThatTheCatalogListsAsALearner`, which runs the command against fake processes and fails without the fix. The original reproduction passes.

**Cost.** None known.
