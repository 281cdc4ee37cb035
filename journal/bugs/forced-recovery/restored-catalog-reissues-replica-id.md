# A restored catalog issued a replica ID again

- **Found by** testing an assumption of the manual: that a node with a later ID registers before such a catalog issues one.
- **Symptom.** All of the catalog's disks were restored from copies that lacked a replacement, while that group was down. A repeated replacement gave ID 7 to
  a second node (simulated). A higher ID was the evidence of the restore, so the catalog had destroyed that evidence, and the next retirement of 7 would have applied to both nodes.
- **Cause.** Only a forced term skipped IDs, and a restore looks like a power loss.
- **Fix.** The catalog need not tell the two apart. Every restart begins a term, and each term continues the IDs from its log time in milliseconds. The catalog stores the gaps.
  An ID in a gap is never retired, and shows that the log is outdated. The gaps of terms that issue no ID are joined, so there is at most one for each replica.

| Rejected | Why |
| --- | --- |
| Issue no ID until every group has reported | A group that the log lacks never has to report, and one group's outage would block all replacements |
| Store the gaps as skipped ranges | Their number is what marks the catalog as forced |

- **Cost.** After the catalog's first change of leader, new IDs have 13 digits, as they had after a forced recovery.
- **Not covered.** Group IDs and route versions, which operators see and expect to be consecutive. A rollback of all disks is outside the fault model. The nodes of a lost group
  now always show the restore. A [route version](restored-catalog-reissues-route-version.md) can hide it.
- **Test.** `TestRestoredCatalogIssuesNoReplicaIDAgain` fails without the fix.
