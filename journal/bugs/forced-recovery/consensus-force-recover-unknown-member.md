# consensus-force-recover-unknown-member

A model that tested the running programs found it. A returning replica kept a conflicting log.

**Cause.** Only members that the survivor knew got new IDs.

**Fix.** While a group reports a forced configuration, the catalog renews every member that it lacks.

**Test.** `TestMemberThatTheForcedSurvivorDoesNotKnowGetsANewID`, which fails without the fix. The original reproduction passes.

**Cost.** A field in group reports.
