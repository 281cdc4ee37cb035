# core-rebooted-group-with-stopped-clock-expires-early

A model that tested expiry on the real programs found it. A group rebooted without a catalog, under wall clocks that had stood still during the outage. A key that it
then stored expired early, by the length of the outage, when the catalog returned.

**Cause.** I had let wall clocks within 30 s of the last entry count as confirmed. That entry is only a lower bound of the time.

**Fix.** A storage node whose stored boot ID differs from the machine's never starts a timeline. It waits for the catalog or a peer that has the time.

**Test.** `TestRebootedGroupWhoseClocksStoodStillExpiresNothingEarly`, which fails without the fix. The original reproduction passes.

**Cost.** Also a quick reboot of a whole group now needs the catalog. The old rule remains where a node cannot
tell a reboot from a restart: outside Linux, and at the first start on a directory of release 0.1.0.
