# consensus-forced-catalog-deadlock

A model that tested the running programs found it. A restart of a forced catalog's survivor stopped the catalog.

**Cause.** It waited for new IDs that only a leader could assign.

**Fix.** A removed replica erases itself once a peer lists its name under a newer ID.

**Test.** `TestForcedCatalogResumesAfterARestartOfItsSurvivor`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
