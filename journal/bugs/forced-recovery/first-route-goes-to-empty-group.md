# A forced catalog that has lost the first route gives all keys to an empty group

- **Found by** a model that tested [the guard of groups that are being created](drain-of-creating-group-erases-data.md).
- **Symptom.** `force-recover catalog` lost the creation of the only group, and an operator added another. Acknowledged keys read as missing, and a backup succeeded with
  none. The same followed if the recovery lost the removal of a first group that had never started, and its nodes then started. A drain of the real owner erased the keys.
- **Cause.** `skipLostIDs` assumes that the first version is the same in every history, but `createFirstRoute` depends on which groups exist.
- **Open. Not tried:** giving the first route to the group that reports a route version, and creating none while a group is silent or unlisted.
  That guard made the second case more likely, because it refuses to remove the first group again. It stays, since its own bug erases data with fewer preconditions.
- **Test.** `TestForcedCatalogGivesTheFirstRouteToNoSecondGroup` is expected to fail.
