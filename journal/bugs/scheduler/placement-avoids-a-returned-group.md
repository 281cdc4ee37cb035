# An import put no data on a group that had just returned from an outage

**Found by** CI, in `TestImportSpreadsOverAGroupThatHadNoLeaderAtItsStart`, several times. An [earlier attempt](../testing/import-test-ignores-degraded-group.md) blamed the test.

**How it showed.** The status had a leader and three voters for group 2, yet both pieces went to group 1. `restore` places its data likewise.

**Cause.** A group whose leader is listed as down ranks as degraded. The list changes only after the node's next heartbeat, the next maintenance round and a commit: up to 2.5 s after
the node has returned. The group's first load window can arrive after 100 ms. The placement waited for the window, but not for the list.

With a log line in the placement, 1 of 32 runs failed (measured; `-race`, four copies on four cores). It alone had a leader that was still listed as down, 135 ms after its first report.
In seven more, only followers were still listed.

**Fix.** A placement of data waits up to 3 s of the catalog's run time while a group is degraded or silent. After a wait in vain, none waits for 10 s, so that groups which
keep changing their health cannot block it. `prepare` does not wait: it takes distinct groups anyway, and may be urgent.

| Option | Result |
| --- | --- |
| Wait only while a new leader reaches a node that is listed as down | 1 of 57 runs still failed (measured, six copies). The returned leader handed over at once, and the pieces were placed while one follower was listed as down. By inference, the successor's first report preceded that follower's first response |
| Let the test wait for the list | The status does not show it, and an import waits for a leader in order to use its group |
| Rank by the latest heartbeat instead of the list | Not tried. A node can send its next heartbeat a second after its return |
| A simulated test that pauses a majority at twelve phases | It passed without a fix: an overdue heartbeat is sent at once, and a cold window is as long as a maintenance round |

**Tests.** `TestPiecesSpreadOverAGroupThatHasJustReturned` pauses each node before the reply to a heartbeat. It fails with 10 of 10 seeds without the fix.
`TestPiecesWaitBrieflyForADegradedGroup` covers a follower that returns late, and the end of the wait.

The test of real processes then passed 240 of 240 runs (measured; `-race`, six copies on four cores).

**Cost.** `import` and `restore` begin 3 s later if a group stays degraded.
