# replace-erases-needed-voter

A model that tested the operator's tools found it. After `node replace` had erased the old node, a power loss left the group without a leader.
Its replicas waited for the erased one.

**Cause.** A configuration takes effect when a replica learns that it is committed. The catalog finished a replacement as soon as the
leader had activated the last configuration in memory. Replicas that had not stored that commit restarted in the joint configuration, in
which the old node is a voter. The same held without a restart if the leader failed before its followers had heard of the commit.

**Fix.** Each frame says whether its sender has stored the commit of its configuration. The leader reports that it needs its former members
until the configuration is not joint and a majority of its voters has stored it. The catalog finishes a replacement only after that, and
the list of removed IDs, which also leads to an erasure, waits for the same majority. Every later majority includes a replica that passes the configuration on.

**Wrong guess.** My first test stalled all four disks and passed: the old node's own stalled log kept it from erasing anything.

**Tests.** `TestGroupResumesAfterAPowerLossDuringAReplacement` stops the remaining disks at each step, and failed before the fix where only the commit of the last configuration was unsynced.
`TestFormerMembersAreNeededUntilAMajorityHasStoredTheCommit` covers the followers.

**Cost.** One flag in frames and one field in reports. A follower of release 0.1.0 counts once it has applied the configuration, and a leader
of that release reports as before.
