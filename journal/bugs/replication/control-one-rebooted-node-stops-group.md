# control-one-rebooted-node-stops-group

A model that tested the real programs found it. With the catalog down, a group whose processes had all restarted elected no leader if the one rebooted node had the longest log.
My [rule for rebooted nodes](../time/core-rebooted-group-with-stopped-clock-expires-early.md) had caused it, and I had accepted it as a cost, although the guarantee excepts only a reboot of all machines.

**Cause.** Only a leader started a timeline. The rebooted node could not campaign without one, and the two that had anchors could not win.

**Fix.** A storage replica with an anchor that has had no time for 2.4 s starts the timeline as a follower, if it reaches a quorum whose median confirms the anchor.

**Test.** `TestGroupRestartsWithoutTheCatalogsTimeAlthoughItsNewestLogHasRebooted`, which fails without the fix. The original reproduction passes.

**Cost.** That start takes 1.2 s longer than others without a catalog.
