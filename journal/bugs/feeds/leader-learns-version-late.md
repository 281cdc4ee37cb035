# A leader omitted merged writes after the step to cluster version 5

- **Found by** the model that gave [gateways their leases](gateway-learns-version-late.md), from reading.
- **Symptom.** A group and two gateways were cut off from the catalog at the step. Of 64 acknowledged scripts on one key, 6 had an event (simulated). Without a fault the window is up to a second.
- **Cause.** A leader marks merged writes only once its group's log has the version, which follows the catalog's step.
- **Fix.** Each node stores a version before the catalog raises it. From then until its group has version 5, a leader merges no writes, like a gateway without a lease.
- **Cost.** For that time a run commits one script for each hot key: about 2 s, or 7 s in a cluster with a feed (from the timers). It lasts longer if a member goes down between the announcement and the step.
- **Rejected on paper.** Limiting the rule to the keys of feeds: a group that is cut off can get the version and a new feed in one entry, after a run was evaluated. No merging at version 4 would last for the whole upgrade.
- **Test.** `TestFeedHasEachWriteOfALeaderThatHasYetToLearnTheVersion`.
