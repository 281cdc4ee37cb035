# A catalog node that lacked a new prefix denied its feed

- **Found by** a model tester of [the fix for the bounds of routes](route-bounds-show-other-keys.md), which caused it. It was never released.
- **Symptom.** A catalog node was down while a user got another prefix, and restarted before the two others. A snapshot of that prefix failed with `ErrPermissionDenied` instead of waiting (real processes).
  A node that was cut off from a healthy catalog denied it too (simulated).
- **Cause.** Every catalog node denied the location of a feed by its own copy of the users, even while it was recovering. A reader does not repeat a denied call.
- **Fix.** Only the leader denies a span. Another node names the leader, as it does for a feed that it does not know.
- **Cost.** While the catalog has no leader, a direct reader of a span outside its prefixes waits instead of being denied.
- **Test.** `TestCatalogNodeThatLacksANewPrefixDeniesNoFeed`.
