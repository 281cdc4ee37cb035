# consensus-erased-catalog-node-rejoins

A model that tested the running programs found it. An erased catalog node and one restored disk rolled the catalog back.

**Cause.** One peer's member list gave an empty directory its ID.

**Fix.** A majority must list the ID, or a recovered one of two voters. The retired ID is stored.

**Test.** `TestOldDiskGivesAReplacedCatalogNodeNoID`, which fails without the fix. The original reproduction passes.

**Cost.** A catalog with one dead, one empty and one restarted member waits.
