# consensus-declare-lost-skips-new-voter

A model that tested the running programs found it. `declare-lost` never returned.

**Cause.** It skipped a voter that the catalog still listed as a learner.

**Fix.** It tells every survivor, and fails after the call timeout without a leader.

**Test.** It has no Go test. The original reproduction passes.

**Cost.** None known.
