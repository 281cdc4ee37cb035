# Keys expired up to 15 minutes early after a reboot of all machines under fast clocks

- **Found by** a model that audited the stated limits. It is what remained of [reboot-under-fast-clocks](reboot-under-fast-clocks.md).
- **Cause.** By default, the catalog took a step of up to 15 minutes from wall clocks alone. And an anchor confirmed wall clocks that were up to 30 s from it, after which the
  timeline began at those clocks, so keys expired up to 30 s early although a node knew better. A group without the catalog did the same.
- **Fix.** `--max-unattended-outage` is 0 by default, so a rebooted catalog waits for an anchor or `clock accept`. An anchor that confirms a time also replaces it, if they differ by over a second.
  A directory records its boot ID before it has a time, so that it never mistakes a reboot for a restart.
- **Rejected.** Trusting a kernel that reports a synchronized clock: a wrong time server is the likeliest cause of clocks that are all wrong.
- **Tests.** `TestRebootUnderSlightlyFastClocksExpiresNothingEarly` and `TestAnchorCorrectsTheClocksThatItConfirms` fail without the fix.
- **Cost.** Every reboot of all machines needs `clock accept`. Restarts of processes do not.
- **What stays.** Without a boot ID, as outside Linux, a restart looks like a reboot and must need no operator, so the 15 minutes remain there. Wall clocks within a second of an anchor are
  still preferred to it, because anchors are a little late and [that adds up](core-restarts-set-cluster-time-back.md).
