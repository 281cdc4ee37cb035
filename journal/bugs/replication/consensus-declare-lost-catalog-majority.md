# consensus-declare-lost-catalog-majority

A model that tested the running programs found it. A declaration of two catalog nodes hung, and blocked a valid one.

**Cause.** Replicas accepted any number of IDs.

**Fix.** A replica refuses a majority before it records anything.

**Test.** `TestDeclarationOfAMajorityIsRefusedWithoutAnEffect`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
