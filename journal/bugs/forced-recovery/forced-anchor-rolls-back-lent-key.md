# A forced recovery of an anchor's group rolled back a lent key on a healthy group

**Found by** a model tester of replication, on real processes.

**Symptom.** A counter outside the named ranges lost 3,558 to 14,738 acknowledged increments.

**Cause.** The forced log kept an old copy of the lent record. The next commit continued from it, with a revision that the plan had raised,
so the key's group took the result for the newest. An older copy of the anchor's range, after `--lost-group`, does the same.

**Fix.** Each inventory has the latest start time of its group's loans. If a plan has a lossy span, each group forgets its copies at the
Install, and raises its floor of transaction IDs to that time. The borrowers abort, and begin a new loan from the stored record. No clock is
compared. The catalog sets the field from cluster version 5.

| Option | Result |
| --- | --- |
| Only forget the copies | 4 of 20 seeds fail: the forced log may have no copy, and a delayed commit then continues from the record that it has borrowed |
| Refuse a copy that is older than the borrowed record | Not built: it has the same gap |

The model found a second bug. If the lent key's own group was forced, only that group skipped the lost revisions, and a healthy anchor
assigned them again. Every group now skips them.

**Cost.** After a lossy recovery, the transactions that began before the newest loan start again.

**Test.** `TestLoansMatchModel`. Without the fix 9 of 20 seeds fail, and 1 without the second.
