# Replacing the nodes of a forced catalog erased a storage group

- **Found by** a model that tested the catalog.
- **Symptom.** A catalog that was forced below cluster version 3 had lost a new group, or replacements. `node replace` of its own lost members then erased two or all
  three voters of that storage group, also after the upgrade.
- **Cause.** Below version 3 a recovery skips no ID, so the catalog's members got the IDs of those voters. Their retirement was taken for that of the voters.
- **Fix.** If an ID can have been issued twice, a storage replica is erased only if its group has also reported without it, or this catalog leader has removed that group.
  Until then its node is not selected as a spare. No log entry changes, and other clusters are unaffected.
- **Tests.** `TestRetirementOfAReissuedIDErasesNoVoter` fails without the fix. `TestCatalogThatMayHaveReissuedIDsErasesFormerMembers` shows that erasure still works.
  On real processes, three variants erased nothing. With a lost group, the backup had every key. With three lost replacements,
  [the catalog did not find the group](reissued-ids-prevent-adoption.md).
- **Cost.** In such a cluster, a former member from before the upgrade keeps its data until its group reports to the catalog's leader. A node that misses the removal of its
  group, and returns under another catalog leader, is refused until an operator empties its directory.
- **What remains.** A node that still runs release 0.1.0 does not name its group, so it is not protected if the catalog has lost that whole group.
  The expected failure `TestRetirementOfAReissuedIDErasesNoVoterOfThePreviousRelease` sends such a node's registration.
