# core-one-groups-time-blocks-transactions

A model that tested transactions found it. One group restarted under clocks that were 30 minutes ahead, while the catalog was down. Afterwards
every transaction that spanned it failed until that time was reached, also with all clocks corrected.

**Cause.** A group that reached no catalog for 1.2 s took its time from its wall clocks, and log time never returns. A transaction has one birth time, which
must be within a minute of each group's log time. The same start expired the group's keys early.

**Fix.** A storage replica without the cluster time campaigns only if its group's wall clocks agree, within 30 s, with its
[anchor](restart-under-fast-clocks.md), or after a reboot with its last entry ([which was wrong](core-rebooted-group-with-stopped-clock-expires-early.md)). Otherwise it waits for the catalog or a running peer. Wall clocks that are behind wait
too: keys that were written under them would expire when the right time arrives.

**Tests.** `TestRebootedGroupWithWrongClocksWaitsForTheCatalog`, which fails without the fix, and `TestIdleGroupRestartsWithoutTheCatalogsTimeAfterALongTime`.
The original reproduction passes. Two tests of a group whose time is a day ahead now get there through wrong boot clocks. The random suites inject clock jumps also while
groups have no leader, and two of them no longer raise the idempotency retention to 30 days.

**Cost.** After a reboot of all of a group's machines, it serves only once the catalog has a leader. Before, clients with cached routes could use it. A group whose log
time is already ahead, from release 0.1.0 or after `clock accept` has stepped back, still fails those transactions until that time.
`TestTransactionSpansAGroupWhoseLogTimeIsAhead` expects that failure.
