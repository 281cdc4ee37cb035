# A catalog that was forced before the upgrade does not find a group whose voters were all replaced

- **Found by** the model that fixed [the erasure of those voters](reissued-replica-ids-erase-group.md), on real processes.
- **Symptom.** The catalog lists the three former members. New clients and backups do not reach the group, although its voters keep their data.
- **Cause.** The catalog adopts voters only from cluster version 3, and only if one has a skipped ID. It refuses the registrations of those voters, so they delay the step
  to version 3 until they are stopped. Meanwhile it can issue all of their IDs again, and then skips none of them.
- **Open. Rejected on paper:** adopting any unlisted voter. A deposed leader's report lists former members, which look the same, so the catalog would return to them
  and retire the present voters.
- **Test.** The expected failure `TestCatalogAdoptsVotersWhoseIDsItHasReissued`.
