# review-unreadable-checkpoint-stops-catalog-node

A model that tested the running programs found it. A catalog node exited when its checkpoint gave `EIO`.

**Cause.** Only wrong bytes counted as damage.

**Fix.** The checkpoint uses the log's reader, for which three `EIO` errors are damage.

**Test.** `TestCatalogNodeRecoversFromAnUnreadableCheckpoint`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
