# log-time-ahead-fails-transactions

What remained of [core-one-groups-time-blocks-transactions](core-one-groups-time-blocks-transactions.md), which a model that tested transactions found. While one
group's log time is minutes ahead of another's, a transaction that spans both fails as not applied. Nothing is lost, and it ends when the cluster time catches up.

It needs a group that was down while the others ran under a fast cluster time, and that returns after `clock accept` has stepped the time back; or a log time that
release 0.1.0 has left ahead. Groups that run at the step differ by at most 12 s.

**Cause.** Log time never decreases. A transaction has one birth time, which must be at most a minute after each group's log time, and under five minutes before it.

| Attempt | Result |
| --- | --- |
| A prepare accepts any birth | Built and dropped. Plain puts committed, but a key with a TTL of 1 s outlived it, because a TTL counts from the latest log time. A transaction that read a key with a TTL still failed. That turns an error into a wrong answer |
| The same, only for transactions without a TTL | Not built. A coordinator learns from its prepares which keys have one, so those transactions would still fail. It would add a rule to the commit protocol for part of an error that ends by itself |
| The lagging group advances to the other's log time | Not built. It expires that group's keys early, which loses data where the bug loses none |
| The leading group's log time steps back | Not built. Expired keys would return, on those replicas that have not yet removed them |

**Fix.** Both ways into that state [are closed](../../design/clock-after-reboot.md): a reboot takes no long step without a confirmation, and
`clock accept` refuses a step back that leaves a group behind, unless the operator chooses that. A log time that release 0.1.0 has left ahead
stays until it is reached.

**Tests.** `TestTransactionSpansAGroupThatMissedARebootUnderFastClocks`, `TestStepBackLeavesNoGroupBehind`.
