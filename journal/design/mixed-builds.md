# Testing the upgrade from release 0.1.0

The test of a rolling upgrade had compared this source tree with itself under a higher version number. That shows the mechanism, but not
that two real builds apply a log alike, which the upgrade before had got wrong twice.

`TestRollingUpgradeFromThePreviousReleaseKeepsReplicasEqual` compiles release 0.1.0 from the Git history. Checked load from the clients of both builds runs throughout, with
transactions, TTLs, idempotency keys and moves. While the builds are mixed, each leads a group and rebuilds a wiped replica of the other, a spare of the old
build replaces a node, and one node returns to the old build. The scrub must find all replicas equal twice before the step to version 3, and again after it.
The test found no difference. It takes about a minute.

An archive of the old source in `testdata` would need no history, but adds 740 kB of copied code. Without the commit, the test skips itself.
